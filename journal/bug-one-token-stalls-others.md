# One token can slow the others, and a readable credential is accepted

*2027-01-05. Status: open.*

## How it showed

One `HSCAN` pattern can hold a node for a quarter of a second. A read token that keeps asking for `/v1/admin/settling` keeps an import or export
from starting, if that has to wait for the cluster to settle. A node accepts a credential file that every user can read. [Security](../docs/known-defects.md#security) lists the floods that delay new
connections.

## Cause

A pattern is matched against a whole cart without a break (`api/src/redis/view.rs`). A node has one round of settling, and a new one forgets what
the last had done (`protocol/src/background/settling.rs`). Nothing looks at the file's mode (`runtime/src/key_files.rs`).

## Fix

None has been made yet, but for [a flood of `/metrics`](bug-metrics-flood.md).

## Tests

These are expected to fail:

- `a_costly_hscan_pattern_lets_others_in`
- `a_round_of_settling_ends_although_another_client_keeps_asking_for_a_new_one`
- `a_credential_file_that_every_user_can_read_is_refused`

No test yet shows the floods, whose effect depends on the machine's speed.
