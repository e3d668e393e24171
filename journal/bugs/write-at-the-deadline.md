---
topic: Wrong answers
summary: "it rested on the old key, and began a new one."
---

# A write at the deadline left its key with none

*2027-01-09. Status: fixed.*

**Found by** independent testing by a model, of the Redis interface.

**How it showed.** `RPUSHX`, `ZADD XX`, a script or a watched transaction read its key within a millisecond or two of the deadline. Up to 39 keys of 600 then lived for good.

**Cause.** The read showed the key by its earlier clock. The write was stamped with the later one, which was past the deadline. Only a few commands were dated back.

**Fix.** So is now every transaction and script, and every command that shows contents or needs its key, if the read was not degraded and its clocks agreed. A lone write that could make the key keeps the later time, and so stays.
The cost is that a transaction which is sent just after the deadline expires too if its read still shows the key. That takes a slow clock, and is at most the second by which two clocks that agree may differ.
Reading again until the clocks agree on the deadline was not built: a renewal that was sent in time would then lose its cart.

**Test.** `a_transaction_that_found_its_key_alive_counts_as_made_in_time` and `only_a_push_that_could_make_its_list_outlives_a_deadline_that_passed_during_its_read`.
