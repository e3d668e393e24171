---
topic: Hangs, crashes and refusals
---

# `can-stop` said yes although the owners that stayed could not reach each other

*2027-01-09. Status: fixed.*

**Found by** independent testing by a model, of operating.

**How it showed.** The east and the center were cut off from each other, and the west reached both. `can-stop` let the west's node stop, and every read and write then failed.

**Cause.** It counted each owner that answered the node that was asked.

**Fix.** Each member now says whom it cannot reach. Every voter that stays must reach a read quorum of each partition concerned.

**What is left.** A cut counts once it has been noticed, which takes a few seconds. Links of nodes that own none of those partitions are not looked at, since the stop changes little for them.

**Cost.** Some stops that were allowed now wait. Requests cost no more.

**Test.** `a_node_is_needed_while_its_fellow_owners_cannot_reach_each_other`

## A disk with no room at all

The same testing found that it relied on the vote of a disk that another program had filled to the brim. That failed at its next commit, and reads stopped.
A disk with less than 1 MiB free now counts as failed. One that is only full still counts, or no node of a full cluster could be restarted. The test is `no_stop_relies_on_a_disk_that_has_no_room_at_all`.
