---
topic: Hangs, crashes and refusals
---

# Joins, leaves and restarts in quick succession refused reads

*2027-01-09. Status: fixed, with one copy in each data center.*

**Found by** [routine changes under load](../results/routine-changes.md), which had one read of 96,000 commands refused on 30 real nodes. A simulated minute with a change each second then refused reads in 5 runs of 30.

| Cause | Fix |
|---|---|
| A [caretaker](../caretakers.md) that got its partition back, because a joiner left or a second change undid the first, was neither a caretaker nor a voter | It is its own successor, and stays a caretaker until it votes. Nobody else has voted in its seat, or it would have been relieved |
| Reads looked for caretakers only in the first five places of the preference list. Bounded loads put some further down | A strict read or a listing looks in 25 before it is refused |
| A seat has no vote between a relief and its successor's vote. A change of members just then makes that last for another sync, and reads gave up after 0.4 s | While an owner is moving in and R have answered, a strict read waits 1.5 s |
| A read that had asked a stopped node, as a possible caretaker, asked no owner again. It was refused 1.6 s later, on answers that old | It asks the owners again meanwhile |

**Cost.** A strict read that is refused during a move takes 1.5 s to say so, and may ask 25 nodes in each data center that has a newcomer. Neither happens in a founding.

**What is left.** With several copies in one data center, a caretaker that gets its partition back still does not count until it has synced, since the newcomers beside it would not relieve an owner.
To have the newcomer name its caretaker would need no search, but it does not know that one in the first second. It was not built.

**Tests.** `a_caretaker_that_gets_its_partition_back_counts_until_it_votes`, with a planted bug, and the three stories of `traps/routine.rs`.
