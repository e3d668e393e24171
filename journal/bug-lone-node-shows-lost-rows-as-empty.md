# A lone node shows carts as empty while their rows read wrong

*2027-01-05. Status: open.*

## How it showed

A device gives wrong bytes, with no error, for a part of a table. A node with no other owner salvages the rest, and shows the carts in that part as empty, even to a
`strict` read. They come back if the bytes do, and a `DEL` that was made meanwhile has not removed them.

## Cause

Nothing tells wrong bytes that will pass from those that will not, so the node [goes on without those rows](bug-wrong-bytes-for-a-while.md). It has nobody to catch up with, and so votes at once.

One doubt is left, from reading. If the salvage finds an older version of a row, with a deadline that was since renewed, the cart may be destroyed before the renewal can be read again.

## Fix

None has been made yet. A salvage does not note which keys it missed, so the node could only refuse every read until an operator gave up the old files.

## Tests

This is expected to fail:

- `a_lone_node_shows_no_cart_as_empty_while_its_row_reads_wrong`
