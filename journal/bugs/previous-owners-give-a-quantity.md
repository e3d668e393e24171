---
topic: Wrong answers
summary: "only owners report, and while all are new the add reads its line."
---

# `HINCRBY` answered with the previous owners' quantity

*2027-01-05. Status: fixed.*

## How it showed

In the recorder's `moves` (seed 410102) and `churn` (seed 410153), at `a316d8b`, an add was answered with 15,000 for 18,000, and with 31,000 for 32,000. Every node was in reach.
Each came a few seconds after three mirrors had joined, and lacked just the one add that had been saved since. No add was lost.

## Cause

All three owners of the key were new. They had the adds, and were not yet fit to report. The previous owners were fit, and no longer got the adds.
One of those reported if it was the coordinator. Otherwise the add read its line, and took the degraded answer that only previous owners had given.

## Fix

Only an owner reports (`report.rs`). An add that reads its line takes no quantity from a read in which no owner voted (`coordinator/recount.rs`). With neither, the answer is nil.

## Tests

`an_add_is_not_told_its_quantity_by_previous_owners` got 2 for 3 before the fix. Each of the two rules has a planted bug.

## Cost

Such adds are saved and answered with nil until one new owner has the partition, on which typed clients may throw. Redis reads of those keys failed meanwhile already.
The recorder counts those as findings too: the two seeds had 13 after the fix, and no wrong number. `an_add_is_told_its_quantity_while_all_owners_are_new` was expected to fail.
It takes a key whose owners all change at once. An add that is in doubt also gets nil if the only owner in reach has restarted and cannot vote yet.

## Attempts that failed

On paper: merge the new owners' copies with the previous ones'. That is right only with a quorum of each, and a read neither knows who all the previous owners are nor counts them. It was not built.

## Independent attack

In the simulator, 500 adds ran through each of a join, a leave, a restart, a rolling restart that waits for "settled", and a restart beside a paused node, with two seeds. None got nil or a wrong number.
Restarting six nodes in under two seconds gave nil to 93 of 500. A degraded add could still get [a wrong number](one-owners-quantity.md), which has been fixed since.

## The answer is a number again

*2027-01-09.* [Routine changes under load](../results/routine-changes.md) gave nil to 41 adds in ten minutes, with no fault.

[Caretakers](../caretakers.md) had since made a quorum for reads of such keys. But an add that no owner reported on read its line only if it had passed an owner over. It now reads whenever R owners are in reach.
The first version also read while a cluster was being founded, when no read can succeed, and 90 founders then sent eleven times the packets that a story allows. So the node must have met a member that has voted.

Such an add takes one or two more round trips, or 0.4 s if the read finds no quorum. The test is `an_add_is_told_its_quantity_while_all_owners_are_new`, now through every node.
`a_retry_that_reaches_new_owners_before_the_records_do_brings_nothing_back` counts the reads with caretakers from just before its own, since its add now makes one too.
