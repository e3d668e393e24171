---
topic: Hangs, crashes and refusals
---

# Writes to large carts waited out each other's refusals

*2027-01-10. Status: fixed.*

## How it showed

Black-box testing of the [line for large rows](../room-for-large-rows.md) found it, within an hour of that change. 150 adds to carts of 900 KB through a node that was alone were refused after up to 9 s, and with `w=3` in a cut after 17 s. Release 0.4.0 took 1.8 s and at most 4.1 s.

## Cause

A write kept its room while it only waited for absent nodes, and the time in line was not counted towards its refusal. So each batch of 18 waited its own 1.8 s.

## Fix

A write with too few nodes in reach gets no room. It waits apart, and is refused when any other would be, unless the nodes come back.

## Tests

`writes_to_large_carts_that_cannot_be_saved_are_refused_in_time_and_hold_up_no_other`. In the first case the last refusal now takes 1.8 s both ways.

## Cost

As a cut begins, the writes that have room keep it until the silence is noticed, so others of over 64 KiB wait that out once.
