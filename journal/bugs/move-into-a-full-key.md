---
topic: Saved data is lost, or a node is stuck
---

# A transaction moved a line into a full key, and it was in neither

*2027-01-09. Status: fixed.*

## How it showed

Independent testing by a model, of the Redis protocol, found it. A transaction's script put a line into a full key, and its `HDEL` took the line from the cart. The first was refused, and the second was saved.

## Cause

Keys that only lose something were written last, but that was judged by the kinds of command, and any script passed for a read. A source that was watched, or that also gained something, was not last either.

## Fix

The order now follows from the changes that each key's rehearsal came to (`Round` in `api/src/redis/spanning.rs`). A key that they would overfill goes first and alone, so its refusal leaves nothing written.
Keys that gain something come next, and those that only lose last, whether or not they are watched.

## Test

`a_line_that_is_moved_to_a_full_cart_stays_where_it_was`.

## Cost

Each key that gains something is measured once more.

## What is left

Two keys that both gain are written together. If nothing is watched, and another client fills one of them just after the rehearsal, only the other is written, and the answer is `-UNCONFIRMED`.
