# Concurrent decrements count as one

*2027-01-05. Status: open.*

## How it showed

Three clients that each take one of ten mugs at the same moment leave eight or nine. It needs no fault, and is the same after an `HSET`. In a cut, the
two decrements need not overlap in time.

## Cause

Each lowering ends the same lowest unit of those that it saw (`causal/src/lowering.rs`). Lowering an assigned value is a `set`, and concurrent sets do
not add up.

## Fix

None has been made yet.

## Tests

These are expected to fail:

- `concurrent_lowerings_of_added_units_each_take_one`
- `concurrent_lowerings_of_an_assigned_value_each_take_one`
