# A read can miss a degraded write

*2027-01-05. Status: open.*

## How it showed

A write that was saved as degraded is missing from reads until it has been handed off, although every node is in reach, and even from `strict` reads.
That was seen for 5 s after a cut of 10 s, and for 45 s after an overload. Slow owners are enough. A `DEL` or `HSET` that builds on such a read leaves
the old line for good, and `HINCRBY` answers too little.

## Cause

A read asks the nearest R owners, and no fallback (`protocol/src/coordinator/read/quorum.rs`). Nothing tells it that a write is on fewer than W owners,
and hints go at a fixed pace (`background/handoffs.rs`).

## Fix

None has been made yet.

## Tests

These are expected to fail:

- `a_strict_read_after_a_heal_finds_a_degraded_write_that_one_owner_has`
- `a_strict_read_of_every_owner_finds_a_degraded_write_that_only_fallbacks_have`
