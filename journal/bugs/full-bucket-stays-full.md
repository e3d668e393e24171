---
topic: Hangs, crashes and refusals
summary: "pruning comes before the upload."
---

# A full bucket never took a backup again

*2027-01-10. Status: fixed. Found by a model, in black-box testing drawn from public reports about other systems.*

## How it showed

With every backup deleted as the runbook says, the bucket stayed full, and three more failed.

## Cause

Chunks were freed only after an upload that succeeded.

## Fix

They are freed first, and that needs no write.

## Test

`a_full_bucket_is_freed_although_it_takes_nothing`.
