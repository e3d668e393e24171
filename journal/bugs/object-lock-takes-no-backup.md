---
topic: Hangs, crashes and refusals
summary: "each put has a checksum."
---

# A bucket with Object Lock took no backup

*2027-01-10. Status: fixed. Found by a model, in black-box testing drawn from public reports about other systems.*

## How it showed

Such a bucket refuses a put that has no checksum, and none had one.

## Cause

The client sends none by default.

## Fix

Puts have a SHA-256 checksum, unless `AWS_CHECKSUM_ALGORITHM` names another.

## Test

`a_put_has_a_checksum_and_may_take_long`.
