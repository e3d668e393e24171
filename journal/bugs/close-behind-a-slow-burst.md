---
topic: Saved data is lost, or a node is stuck
---

# A close behind a burst went unseen for half a second

*2027-01-10. Status: fixed.*

**Found by** a model that audited the journal. It was then reproduced on real processes.

**How it showed.** There was no pause. A `DEL`'s read took 0.3 s, and its client sent 600 KB more over a link of 8 Mbit/s, and closed. An add followed 20 ms later, and the `DEL` took it, in 10 of 10 tries. So it did behind HAProxy, and after a half close.

**Cause.** Short of a stall of half a second, a connection looks ahead only briefly. That look ended with the first 5 ms that brought under 16 KiB, which on a slow or far link is long before the close.

**Fix.** A brief look follows the commands too. It ends only if the flow pauses between two of them, for over twice its longest pause so far, or does so four times in a row. After 25 ms only removals wait for it, and after half a second it becomes a thorough one.
A write with a lifetime comes back for such a look. All three cases now lose 0 of 10.

Two other ways were rejected on paper. To wait for an acknowledgement behind every backlog would spend a reply's first byte with no fault at all, and a reply that then came out otherwise would end its connection.
To look thoroughly only if a line's stamp is recent would stall a busy connection for each edit of a hot cart, and each stall would make the backlog for the next.

**Test.** `a_removal_spares_a_later_add_although_the_rest_of_a_burst_is_slow_to_come`

**Cost.** The removals of a burst of over 32 KiB wait until it has come, and for 5 ms more. On loopback, pipelines of 1,500 `HSET`s took 319 to 334 ms before and 301 to 330 ms after, and those of 60,000 took 9.6 to 11.6 s and 9.1 to 10.2 s, in three runs each on a busy machine.

**What is left.** A close still goes unseen while under 32 KiB is unread or 50 ms have passed, and if a backlog's packets end with commands by chance.
A half close [went unseen](half-close-beyond-the-memory.md) when the node had no memory to read as far.
A proxy that keeps its own connection open hides every close, which [no store can help](../../docs/impossible.md#a-command-runs-after-its-client-has-silently-given-up).
