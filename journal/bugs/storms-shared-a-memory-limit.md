---
topic: Tests and examples
summary: "each now runs in a process of its own."
---

# Storm tests failed now and then, because they shared a limit on memory

*2027-01-05. Status: fixed.*

## How it showed

A storm that passed alone "ran away" when the tests ran together. With eight threads, three of eight failed.

## Cause

A storm stops when its process holds 4 GiB. The tests ran in one process, so each was charged for the others, which together passed that.

## Fix

Each test of `storms.rs` that must pass runs in a process of its own. Its limits are as they were.

## Tests

Those tests, with `--test-threads 8`.

## Cost

None.

## Second opinion on the changed tests

From a separate reading: they are as strict. Each storm keeps its limits, and a child that fails or runs no test fails its parent.
