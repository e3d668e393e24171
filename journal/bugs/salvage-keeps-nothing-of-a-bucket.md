---
topic: Saved data is lost, or a node is stuck
summary: "a damaged chunk is taken as it is, and a missing one padded."
---

# `restore --salvage` kept nothing of a copy in a bucket

*2027-01-10. Status: fixed. Found by a model, in black-box testing of the operator's tools.*

## How it showed

With one flipped bit in each copy, 0 of 3,000 carts came back. The same damage in local copies gave 3,000.

## Cause

The fetch failed on a wrong hash before `--salvage` was looked at.

## Fix

With `--salvage` a damaged chunk is written as it is, and a missing or short one is padded so that the later ones keep their places. The node then salvages as from any damaged disk. A chunk that the store refuses still fails the restore, since it may be had later.

## Test

`a_damaged_chunk_can_be_salvaged_and_the_next_backup_mends_it`.
