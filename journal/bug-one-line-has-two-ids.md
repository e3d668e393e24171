# Two checkouts can get one line under two ids

*2027-01-09. Status: open. Found by independent testing by a model, of carts and of clients.*

## How it showed

Both sides of a cut checked out one mug under different ids. Either its add had been resent through both sides (10 of 10), or one side also had an older add (20 of 20). In the first case a retry after the heal got two mugs, [which is fixed](bug-retried-checkout-loses-a-line.md).

## Cause

The id is a hash of the line's oldest dot.

## Why it is open

No single id can do. One side sells the first of two adds and later the second, which must have different ids. The other side sells both at once, and its id would have to equal each. The answer needs an id for each write, and a row does not know where one write ends.

An id from the oldest write's idempotency key would cure the resent add. We did not build it. Each node forgets such keys at a time of its own, after three to six hours, so carts of that age would get two ids where they now get one.
A cure for both is to keep a name for each write in the row, which is a new format and a new answer.

## Tests

`checkouts_that_share_only_a_later_add_get_one_id` is expected to fail.
