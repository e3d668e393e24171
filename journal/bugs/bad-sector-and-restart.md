---
topic: Hangs, crashes and refusals
summary: "each waits for the other to vote."
---

# A bad sector and a restart stop two owners until an operator acts

*2027-01-05. Status: open.*

## How it showed

One owner has a bad sector, and another restarts before that has been given up. Each then waits for the other. Writes go on, but `strict` reads and Redis reads of their
partitions fail until the sector can be read, or [an operator acts](../../docs/runbook.md#a-disk-that-cannot-be-read).

## Cause

A node [gives a sector up](failing-reads.md) only if the other owners vote. One that has restarted may be on an old disk, so it votes only once it has synced with the others, and a node
whose disk is closed syncs with nobody.

## Fix

For the rows in the sector, no fix keeps reads right. Take two histories. In one, the second owner merely restarts. In the other, it and the first had saved a write that the third lacks, the write is in the
sector, and the second starts on a disk from before it. Every node can read just the same in both. So a `strict` read that is answered in the first is stale in the second, although the sector may only be away, and the write not lost.
It has to wait for the sector, or for an operator to say that it is gone.

The rows outside the sector need not wait. The store would have to stay open around a bad file, and know which partitions that file can hold. That has not been tried.

## Tests

This is expected to fail:

- `an_owner_that_has_restarted_comes_to_vote_although_another_has_a_bad_sector`

## Cost

None yet.
