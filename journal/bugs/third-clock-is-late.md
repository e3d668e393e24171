---
topic: Saved data is lost, or a node is stuck
summary: "another machine is now asked."
---

# A wrong clock and a slow owner left a lifetime without a time

*2027-01-05. Status: fixed.*

## How it showed

In `features` with seed 410151, at `a316d8b`, a `SET … PX 5000` took 1.016 s, while one clock was 30 s slow and a node was waking from a pause. The next read showed a deadline more than 5 s after the `SET` had ended.

## Cause

A deadline that has a time is never later than its write's end allows, unless a clock is fast, and none was. So this one had no time, and the read showed its whole lifetime as still to come.
The read before a `SET` asked a further machine for its clock only when no reply was expected. An owner that answered pings and was late with its reply kept it waiting for a second, and it then made do with two clocks that differed.
A story shows just that, with a read of 0.99 s. The run's record does not say who owned the key, so a stall of the coordinator itself would fit too.

It matters because [such a lifetime](late-lifetime-takes-later-adds.md) lets later writes outlive their cart.

## Fix

A read that has its votes, and two clocks that are over a second apart, asks the nearest other machine as soon as every other reply is overdue (`third_clock_is_late` in `coordinator/read/mod.rs`).

## Tests

`a_lifetime_gets_its_time_although_one_owners_clock_is_wrong_and_another_owner_is_slow` fails without it, and has a planted bug.

## Cost

One more question, for each reply that is overdue in the read's first second, and only beside a wrong clock. If the owner with the wrong clock takes a second itself, or the coordinator does, the lifetime still has no time.
