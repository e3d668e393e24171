---
topic: Wrong answers
summary: "one id for a line cannot show every overlap."
---

# Two checkouts can get one line under two ids

*2027-01-09. Status: fixed for a resent add, and no store can avoid the rest. Found by independent testing by a model, of carts and of clients.*

## How it showed

Both sides of a cut checked out one mug under different ids. Either its add had been resent through both sides (10 of 10), or one side also had an older add (20 of 20). In the first case a retry after the heal got two mugs, [which is fixed](retried-checkout-loses-a-line.md).

## Cause

The id is a hash of the line's oldest dot.

## Fix for a resent add

From level 12, a write with an idempotency key that may begin a line has a **name** in its stamp: 8 bytes of the hashes of its key and body. The id is made of that, and a line that is put back keeps it.

A key may be used again once it is forgotten, and a shop that got an old id would drop a real sale. So the name includes the two-hour period in which the write was made. For the same reason, stamps that are joined lose their names.

At first every keyed write had a name. That made it 55 bytes larger than a plain one for each replica, where a test allows 48. Now its home says whether it needs one, in a spare bit of its offer.
A name costs 9 bytes for as long as its write is live.

## Why the rest is open

No single id can do. One side sells the first of two adds and later the second, which must have different ids. The other side sells both at once, and its id would have to equal each. The answer needs an id for each write, and a row does not know where one write ends.

Attempts in two periods still get two ids, which for a retry after 5 s is 1 in 1,440. No rule avoids that. A side that may know nothing of the cart's past has only the key and its clock, and if all times two minutes apart gave one name, so would times a day apart.

Twins that each side had merged into another cart got two ids until level 13, since [when](../carried-receipts.md#names) a graft carries names.

We did not take the id from the write's receipt. Each node forgets those at a time of its own, so carts of that age would get two ids where they now get one.

## Tests

`a_resent_add_is_sold_under_one_id`. `checkouts_that_share_only_a_later_add_get_one_id` is expected to fail.
