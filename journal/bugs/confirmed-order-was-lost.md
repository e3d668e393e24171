---
topic: Hangs, crashes and refusals
summary: "the answer waits for a disk."
---

# A confirmed order was lost in a power cut

*2027-01-09. Status: fixed.*

**Found by** independent testing by a model, of the core.

**How it showed.** A `leave` or `remove` got 200, and the node that took it lost power at once. The member stayed, with a valid credential: 4 times of 4, with syncs of 40 ms. An order to add a data center was lost likewise.

**Cause.** The admin API answered once the record was in memory. So did `accept-loss`. `upgrade finish` already synced its label first.

**Fix.** Every order that changes the member list goes through `Admin::change_members`, which waits for the node's disk. After a second it also asks the others, and one that has synced the very same list will do. After 12 s the answer is 503. A member replies to `accept-loss` only once that is synced.

**Not chosen.** Waiting for the node's own disk alone would refuse orders at a node whose disk hangs or has failed, where an operator is likely to be.

**Cost.** A sync for each order, or a few seconds beside a bad disk. One new aside, which the last release ignores. `accept-loss` waits 2 s for a member that is down, not 0.4 s, and counts one with no disk as silent.

**What is left.** One disk is enough. If no peer has heard of the order when that node goes down, the order waits for its return.

**Test.** `an_order_is_confirmed_only_once_some_disk_has_it`
