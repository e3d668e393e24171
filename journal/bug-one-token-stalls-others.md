# One token can slow the others, and a readable credential is accepted

*2027-01-05. Status: open.*

## How it showed

One `HSCAN` pattern can hold a node for a quarter of a second. A token that asks for `/metrics` on thousands of connections slows every other token's
requests. A node accepts a credential file that every user can read. [Security](../docs/known-defects.md#security) lists the floods that delay new
connections.

## Cause

A pattern is matched against a whole cart without a break (`api/src/redis/view.rs`). The work of making a page of metrics is charged to no token
(`admin/src/metrics.rs`). Nothing looks at the file's mode (`runtime/src/key_files.rs`).

## Fix

None has been made yet.

## Tests

These are expected to fail:

- `a_costly_hscan_pattern_lets_others_in`
- `a_credential_file_that_every_user_can_read_is_refused`

No test yet shows the floods, whose effect depends on the machine's speed.
