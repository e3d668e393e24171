# An export left out saved carts, and said that all matched

*2027-01-05. Status: fixed.*

## How it showed

Carts were saved in the east while it was cut off. An export through the west lacked them, exited with 0, and said that all of its keys matched the cluster.

## Cause

It trusted strict reads and listings, which ask only owners. A degraded write may be only on fallbacks, in reach or not.

## Fix

Before it lists anything, an export waits until it has seen every member with a working disk, no hints and no partition moving out: `cli/src/transfer/settling.rs`. Each need be seen so only once, since such rows
go only to owners. After 20 s with no progress it fails, and names the members. A member that owns every partition may be away, since it is nobody's fallback.

## Tests

`a_transfer_fails_while_saved_writes_may_be_out_of_reach`.

## Cost

In a cluster of more than N nodes, one dead member stops every export until it is back or removed. It may be the fallback of a write that only one owner has. And the hints that wait for it never drain, so
their count cannot show that the other owners have them. `--allow-unsettled` gives the old behaviour, and the report then says that writes may be missing.
