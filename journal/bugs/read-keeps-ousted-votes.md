---
topic: Wrong answers
summary: "it now begins again when it hears of that."
---

# A read kept the votes of owners that had been replaced

*2027-01-05. Status: fixed.*

## How it showed

In the recorder's `undead` with seed 340101, at `6f02adf`, a node was cut off with two owners that were then replaced. A `strict` read through it began 0.2 s before the heal, and was answered 0.3 s after.
It showed 1,000 of a line to which the other side had added 11,000, and was not degraded.

## Cause

The read had the old owners' votes, and was waiting for [most of the cluster to agree](ousted-owners-read-stale.md) with its coordinator on who had been ousted. The heal brought the news of the replacements.
Then everybody agreed, and the old votes counted.

## Fix

A read begins again if its coordinator hears that one of its owners has been removed or replaced while it is under way (`coordinator/readers.rs`).

## Tests

`a_read_that_is_under_way_at_a_heal_does_not_keep_the_votes_of_replaced_owners`

## Cost

Those reads take a round trip more, and every read hashes its owners' records.

## Attempts that failed

At first every read began again, whoever had been ousted. That changed the course of seed 1000000000007, which then met [another bug](saturated-link-never-settles.md).
