---
topic: Hangs, crashes and refusals
---

# The caretaker of a spare seat made a stale quorum

*2027-01-09. Status: fixed.*

**Found by** a model, while arguing [when caretakers may stay](datacenter-order-ends-caretakers.md). It was shown only in simulation.

**How it showed.** A node joined a data center that was being filled. A write was full on it and two voters, which then died. A read of the third voter and the joiner's predecessor lacked the write, and was not degraded.

**Cause.** A [caretaker](../caretakers.md) has all its seat's full writes because only voters count toward those. But a spare counts before it votes.

**Fix.** A data center has no caretakers from the order to add or retire it until the last step. That includes the steps before and after it is a spare, since members may be one step apart.
Both the caretaker and the reader check, so either's knowledge of the order is enough. If there are only two seats and reads hear both, the caretaker stays: the other seat has every full write.

**Cost.** While a partition moves within that data center, its reads need their votes from the other data centers. With no fault those are enough.

**Not shown.** The reader and the caretaker could both have missed the order to retire, and the third voter the step after it, while the joiner is in touch with both sides. The same stale read may then be possible until they hear.

**Test.** `the_previous_owner_of_a_spare_seat_makes_no_quorum`
