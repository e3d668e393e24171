---
topic: Hangs, crashes and refusals
summary: "the test was wrong."
---

# The churn test killed its new node before anything was saved

*2027-01-09. Status: fixed. The test was wrong, and the store is unchanged.*

## How it showed

In CI, `churn_sends_little_more_than_what_changed_owner` sent 1.66 times what changed owner in its round with an interrupted join. The limit is 1.5.
With one core for the whole cluster, or two cores and 10 or 40 ms added to the average fsync, it failed in 5 runs of 22.

## Cause

The test killed the new node once it had *fetched* a third of an even share. Its whole move is 11,800 rows, or 1.9 MB on the wire, and three quarters of that come in one burst.
A node syncs one batch at a time, so for a moment the whole burst may be only in memory. A kill at that moment loses 1.45 MB, which adds 0.48 to the ratio.

| Ratio | Rows fetched at the last sample | Unsynced then | Rows fetched after the restart | Of those, rows that changed its copy |
|--:|--:|--:|--:|--:|
| 1.18 | 8,894 | 0 | 2,901 | 2,879 |
| 1.51 | 7,182 | 1.2 MB | 8,911 | 8,903 |
| 1.63 | 8,798 | 1.3 MB | 10,607 | 10,596 |
| 1.70 | 9,082 | 1.5 MB | 11,786 | 11,778 |

So the node fetched only what its disk lacked. What a kill loses does not grow with the move, but the test charged it against a very small one.

## Fix

The test waits until the node has *saved* half an even share. The limit and the sum are as they were, and whatever the kill loses is still charged.
That is now at most 4,300 rows, or 0.23. A node that began its move again would add at least 0.41, and fail every time.

We did not choose to subtract what the kill lost, since that would also excuse a node that saves nothing until its move ends.

## Cost

The kill comes later, and seldom finds much unsaved. With a slow disk it sometimes comes after the last row, though before the node votes.

## Test

`a_new_owner_that_crashes_fetches_again_only_what_it_had_not_saved` takes over the kill with unsaved rows. It runs in the simulator, and counts the rows exactly.
With a patch that makes a restarted node fetch its whole move again, it fails, and so did the live test, in four runs of four, at 1.64 to 1.68.

## The margins

These runs had one, two or four cores. Some had slow fsyncs, and twelve of the churn test shared two cores with two other copies.

| Test | Runs | Measured | Limit |
|---|--:|---|---|
| Churn: join and leave | 51 | 1.13 to 1.33 | 1.5 |
| Churn: join and crash | 51 | 1.16 to 1.39 | 1.5 |
| Churn: leave and interrupted join | 51 | 1.16 to 1.32 | 1.5 |
| Repair | 22 | 0.35 to 2.19 | 4.8 |
| Rejoin, which is expected to miss 3 | 32 | 3.20 to 4.29 | 5 |
| The hot cart's context, on two cores | 26 | 2,626 to 3,688 bytes | 4,096 |
| The same on one core, which is an overload | 10 | 3,059 to **4,123** bytes | 4,096 |

The rejoin could meet its target by luck, which would fail CI. It must now meet it three times in a row to count as fixed. The hot cart's failure was not traced, but looks like [an open bug](metadata-grows.md).
[The first two rounds send a little that they need not](new-owner-lists-its-rows.md#what-is-left).
