# Expired carts can outstay `--erase-within`

*2027-01-05. Status: open.*

## How it showed

A node sweeps about 1,000 keys a second, unless `--pace-floor` is raised. If more than that fall due for good and are not read, they pile up, and their
erasure waits. No metric shows that backlog.

## Cause

The sweep takes only the pacer's spare credit, and knows nothing of `--erase-within` (`protocol/src/background/sweep.rs`).

## Fix

None has been made yet.

## Tests

This is expected to fail:

- `carts_that_fall_due_together_are_swept_in_time_to_be_erased`
