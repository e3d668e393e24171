---
topic: Security
---

# One token can slow the others, and a readable credential is accepted

*2027-01-05. Status: fixed, but for floods of handshakes.*

## How it showed

One `HSCAN` pattern can hold a node for a quarter of a second. A read token that keeps asking for `/v1/admin/settling` keeps an import or export
from starting, if that has to wait for the cluster to settle. A node accepts a credential file that every user can read. [Security](../../docs/known-issues.md#security) lists the floods that delay new
connections.

## Cause

A pattern is matched against a whole cart without a break (`api/src/redis/view.rs`). A node has one round of settling, and a new one forgets what
the last had done (`protocol/src/background/settling.rs`). Nothing looks at the file's mode (`runtime/src/key_files.rs`).

## Fix

- `HSCAN` gives up the thread after every 8,192 steps of matching.
- A round of settling is replaced only once it waits for nobody who is up, or has made no progress for 10 s. Until then a client that wants a newer one is told that every member is awaited. The node remembers
  whom each round was done with, so an earlier client finds its answer even after a newer round has begun.
- A credential file that is open to every user is refused, as a tokens file is.

[A flood of `/metrics`](metrics-flood.md) was fixed before. Nothing has been done about the floods of handshakes.

## Tests

- `a_costly_hscan_pattern_lets_others_in`
- `a_round_of_settling_ends_although_another_client_keeps_asking_for_a_new_one`
- `a_credential_file_that_every_user_can_read_is_refused`

`a_flood_of_recorded_hellos_keeps_no_joiner_waiting` and `a_flood_of_tls_hellos_keeps_no_new_client_waiting` are expected to fail.

## Cost

An import or export may wait for another client's round before its own. A read token can still keep rounds going one after another, at the pace of background work.
