# One Redis connection can lose its own order

*2027-01-05. Status: open.*

## How it showed

A connection's first write is saved on fallbacks. Its next command on that key reads the owners, misses the write, and so does not replace it.
`HINCRBY`, `DEL` leaves the item, and `HSET tv 5`, `HSET tv 2` leaves 5, for good.

## Cause

A connection remembers nothing of its earlier writes, so a later command's read need not include them (`api/src/redis/execution.rs`).

## Fix

None has been made yet.

## Tests

This is expected to fail:

- `a_connections_del_removes_what_it_has_just_added`
