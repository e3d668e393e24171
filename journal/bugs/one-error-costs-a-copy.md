---
topic: Saved data is lost, or a node is stuck
summary: "every request to a bucket is repeated."
---

# One timeout from S3 cost a node its copy

*2027-01-10. Status: fixed. Found by a model, in black-box testing drawn from public reports about other systems.*

## How it showed

One `400 RequestTimeout`, for one chunk, left the backup with 2 copies of 3.

## Cause

The client repeats no 400, and nothing above it repeated anything.

## Fix

`bucket/store.rs` makes eight attempts at each request, over 24 s, whatever the error. So wrong credentials now take that long to show.

## Test

`a_passing_error_costs_no_copy`.
