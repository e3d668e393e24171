---
topic: Saved data is lost, or a node is stuck
summary: "its handoff began before the row was on its disk."
---

# A stand-in kept a row to itself

*2027-01-05. Status: fixed.*

## How it showed

A change to gossip shifted the timing of `a_write_keeps_w_copies_when_its_owners_are_fewer`. The cluster was settled with two copies of a write, where three nodes should have had it.

## Cause

A scan shows only the rows that have reached the disk. A stand-in's handoff began while a new row was in memory alone, found nothing, and marked the partition as shared.
The stand-in did not look again until it got another row.

## Fix

Such a handoff waits for the batch that was being written at its start (`background/handoff.rs`).

## Tests

`a_stand_in_hands_on_a_row_that_was_slow_to_reach_its_disk`, with a planted bug.

## Cost

A stand-in's handoff may begin an fsync later.
