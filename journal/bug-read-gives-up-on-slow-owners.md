# A read gives up on slow owners

*2027-01-05. Status: open.*

## How it showed

The recorder used to excuse every answer that said `degraded`. Once it excused only writes that were out of reach, one run of `slow` (seed 310107) had over 900 degraded reads that lacked a saved add or
removal while every node was up and in reach. Nearly all of those writes were degraded too, or made by a Redis command. Two of the reads, in that run and in `overload`, lacked a write that was not.

## Cause

`verdict`, in `crates/protocol/src/coordinator/read/quorum.rs`, settles for a degraded answer after `DEGRADE_AFTER`, which is one second, even while it expects a reply.
That was a choice: a shop gets its cart in time, with a flag. But the requirement is that a fault costs time and never a right answer.

## Fix

None has been tried. The read could wait for every owner that is not down, as a `strict` one does. It would then take as long as the second slowest owner.

## Tests

`a_read_waits_for_slow_owners_that_have_a_saved_write`, which is expected to fail.
