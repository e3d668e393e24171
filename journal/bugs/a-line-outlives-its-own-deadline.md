---
topic: Hangs, crashes and refusals
summary: "addenda went to the wrong deadlines, which could also lose a line."
---

# A line outlived the deadline that came with it

*2027-01-10. Status: fixed.*

## How it showed

Seed 4500000000017 of the random search, at `381dfe34`.

| Seconds | |
|---|---|
| 9.42 | In a cut, a clear kills an old deadline. It saves a [flag and a drop](../flags-and-drops.md) |
| 10.54 | The cut heals. A degraded read has neither sign |
| 10.58 | With its context, write 232 adds `e58` with a lifetime of 222 ms. Its replicas have both signs by then |
| 11.27 | A read still shows `e58` |

## Cause

A deadline that lists neither a flag nor a drop is void. An [addendum](degraded-read-spares-a-void-deadline.md) lists the drops that its replicas had, since those came before its answer.
But addenda went by a deadline's stored footing, and that was wrong in both directions:

- **Too few got one.** A write that makes a line resets the footing. And a read that is not degraded can miss a degraded clear that arrives before the write.
- **Too many got one.** The write that saves a lapse repeats the cart's deadlines. A void one then got an addendum for the very drop that had voided it, and **took the lines that a later renewal had kept**. That needed a read at the heal, before the sweep. We found it by reading, and no search had.

## Fix

Only the deadline that a write itself gives gets an addendum. It does if its replicas have a drop that it lacks, and either its read was degraded or they also have a flag that it lacks.

| Other options, on paper | Why not |
|---|---|
| An addendum for any unlisted drop | Each leaves a dead run for good, and in a healthy cluster a busy cart's renewals often race with a clear |
| Keep the footing when the write makes a line | That deadline stays shaken, and is lost with its first line although no flag ever comes |
| A void deadline takes the lines that came with it | The other side may have renewed the cart afterwards, and then cleared it without seeing them |

Tests, which each failed before: `a_line_expires_with_its_own_deadline_although_a_checkout_turns_up_after_its_read`, `a_line_expires_with_its_own_deadline_although_its_degraded_read_missed_a_checkout` and `a_void_deadline_stays_void_when_a_read_finds_that_it_has_passed`.

## Wrong guesses

That the deadline was an orphan, because an earlier one had taken the lines from before it. Its own line was its witness all along. Nor did the run's snapshot matter.

## What is left

If the drop reaches the replicas only after the deadline is saved, the deadline is still void, as [the manual says](../../docs/concepts.md#expiry). Until the dropped deadline's own end, that is forced: only clocks could tell which of the two was given last.
After that end it is our choice, since a drop has no time.
