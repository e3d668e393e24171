---
topic: Bounds
summary: "a slow disk's time is kept until a write has waited a quarter longer."
---

# A slightly slower fsync caused a burst of resends

*2027-01-05. Status: fixed.*

## How it showed

When a peer's disk was slow, and one fsync took a little longer than the last, every write that waited for it was sent again at once, just before the answers came.
This is written from the change itself. The run that first showed it was not kept.

## Cause

A node remembers how long a peer's last write took, and waits a quarter longer before it resends. But a write that had waited any longer than the last replaced that time with "at least
this long", which gives no time to wait for. A slow disk's next fsync is slower than its last about half of the time.

## Fix

The time of a slow disk is kept until a write has waited a quarter longer.

## Tests

`a_slow_disk_that_is_a_little_slower_than_before_keeps_its_time`. `slow_disks_everywhere_start_no_storm` passes without the fix under its present seed, so it is no guard.

## Cost

When a slow disk hangs, that is noticed a quarter of its last fsync later.
