---
topic: Saved data is lost, or a node is stuck
summary: "a node now syncs what it has before it makes its copy."
---

# A backup lacked rows that a voter had yet to sync

*2027-01-05. Status: fixed.*

## How it showed

A node's syncs hung while a backup began. Its copy lacked a cart that it had merged and was showing.

## Cause

A node votes as soon as it has merged the rows that it lacked, and a backup [counts voters](backup-counts-empty-nodes.md). But a copy held only the batches that had reached the engine.

## Fix

Before it makes its copy, a node waits until all that it has changed so far is synced.

## Tests

`a_copy_holds_the_rows_that_its_node_had_yet_to_sync`, on real processes.

## Cost

Up to two syncs for each copy.
