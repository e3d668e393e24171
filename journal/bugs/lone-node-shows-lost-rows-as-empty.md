---
topic: Wrong answers
summary: "it refuses reads until the rows are back, or are given up."
---

# A lone node shows carts as empty while their rows read wrong

*2027-01-05. Status: fixed.*

## How it showed

A device gives wrong bytes, with no error, for a part of a table. A node with no other owner salvages the rest, and shows the carts in that part as empty, even to a
`strict` read. They come back if the bytes do, and a `DEL` that was made meanwhile has not removed them.

## Cause

Nothing tells wrong bytes that will pass from those that will not, so the node [goes on without those rows](wrong-bytes-for-a-while.md). It has nobody to catch up with, and so votes at once.

## Fix

While it keeps files that a salvage could not read in full, a node refuses reads and listings of every partition of which no other member keeps a copy (`Local::has_holes_in`). A salvage does not note
which keys it missed, and a row that it did find may be an old one, so all keys are refused. Expiry reads before it destroys, so that waits too. It ends when the files have been read in full, or when
[an operator deletes them](../../docs/runbook.md#a-disk-that-cannot-be-read).

## Tests

`a_lone_node_shows_no_cart_as_empty_while_its_row_reads_wrong`, on a real process.

## Cost

A single node with lasting damage serves no reads until an operator acts. Adds and writes with a context go on. No format has changed.
