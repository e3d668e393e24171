# A history checker that knows no dots

**The problem.** The promises are about causality, and the store keeps it in dots. A checker that decoded
contexts would inherit any mistake in them. It has to judge from quantities and values alone, never raise a
false alarm over a million simulated histories, and still notice one unit missing from a busy line.

## Options

These were weighed on paper; only the last was built.

| Option | Why not |
|---|---|
| Search for an order of events that explains the history, as linearizability checkers do | Exponential, and there is no single order to find: both sides of a split are right. |
| Only ever add unique items, and check sets | Exact, but it never tries `set`, or a remove beside an add of the same item, where cart stores go wrong. |
| For shared items: at least the saved adds less all removals, at most all adds less the largest removal | Sound, but the two drift apart with every overlap, and after a few seconds anything passes. |
| **Count units seen and dead, and let reads tighten the bounds** | Chosen. |

An object's value is treated as a cart's line, so one piece of arithmetic (`crates/checker/src/line.rs`) serves
both, and a unique item is merely the case where the bounds meet. Three things keep a shared line sharp:

- A removal buries all that its context saw. That includes every add that was due for the read behind it, live
  or dead, so the latest removal alone gives the upper bound.
- A whole read proves how far earlier removals overlapped. One quiet read makes the line exact again.
- Adds that started after the last context was taken cannot have been removed, whatever came before.

## Is the checker right?

`crates/checker/tests/model.rs` runs it on a toy store that holds every unit in a set and takes every liberty
the promises leave: unconfirmed writes that come and go, updated contexts that learn of other removals, pages,
excused doubles, wiped disks. 600,000 histories raised no alarm (`SEEDS=600000`). Of 68 million quantities, 65%
had only one right answer. Then eight flaws were put in the toy, one at a time:

| Flaw | Caught, of 1,000 short histories |
|---|---|
| A write replaces what its context never saw | 883 |
| Confirms after one copy | 867 |
| Ignores tokens | 544 |
| Drops tombstones | 350 |
| Does not admit to being degraded | 310 |
| A retry doubles | 96 |
| A write does not bury its ancestors | 72 |
| A `set` needs its add to have arrived | 26 |

A million operations on one key are built and checked in under five seconds, on a shared machine.

## What went wrong

- Learning from reads believed wrong reads too. One stale read made the next, correct, read look like a revival.
  A line that has been reported is no longer learned from.
- P1 covers a write only while one of its W nodes survives, and a client cannot know which they were. Once W
  different disks are lost, every earlier write is excused and a run checks next to nothing. So the fault schedule
  wipes, rolls back, damages and finally removes the *same* node, and each verdict counts the writes excused.

## What it cannot see

- Which nodes answered a degraded read. Such a read is checked for inventing, doubling, or showing a version beside
  its own successor, and not for what it leaves out.
- Whether a missing write was lost or wrongly replaced. The anomaly is certain; its name is a guess.
- Whether a write was synced. `kill -9` leaves the page cache alone, so that takes the simulator or a power cut.
