# A bad sector and a restart stop two owners until an operator acts

*2027-01-05. Status: open.*

## How it showed

One owner has a bad sector, and another restarts before that has been given up. Each then waits for the other. Writes go on, but `strict` reads and Redis reads of their
partitions fail until the sector can be read, or [an operator acts](../docs/runbook.md#a-disk-that-cannot-be-read).

## Cause

A node [gives a sector up](bug-failing-reads.md) only if the other owners vote. One that has restarted may be on an old disk, so it votes only once it has synced with the others, and a node
whose disk is closed syncs with nobody.

## Fix

None has been made yet. To give the sector up all the same could give a wrong answer: it may hold the last copy of a write that the restarted owner has lost.

## Tests

This is expected to fail:

- `an_owner_that_has_restarted_comes_to_vote_although_another_has_a_bad_sector`
