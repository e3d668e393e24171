---
topic: Hangs, crashes and refusals
summary: "a put's time follows its size."
---

# No backup crossed a slow link

*2027-01-10. Status: fixed. Found by a model, in black-box testing of the operator's tools.*

## How it showed

At 250 kB/s a connection, the backup failed after 182 s.

## Cause

The client allows a whole request 30 s, and a chunk has 8 MiB.

## Fix

A download or a listing now fails only after 30 s of silence. The client shows no progress of a put, so that has 30 s and the time that its bytes take at 128 KiB/s. Each put that runs out of time quarters that rate, down to 2 KiB/s.

A bucket that was 0.4 s away also had the command say that no copy had recorded its coverage. It now asks again for up to 10 s.

## Test

`a_put_has_a_checksum_and_may_take_long`.
