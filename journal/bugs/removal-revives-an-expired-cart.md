---
topic: Wrong answers
summary: "the answer to its look was thrown away."
---

# A removal just after the deadline brought the cart back

*2027-01-06. Status: fixed. Found by a separate check of the core.*

## How it showed

With no fault, a shopper read her cart and added a pen. The deadline passed. If the next request was a removal or a clear with that context, it took 0.72 s, and the pen was back, with no deadline.
That happened to 36 of 36 carts on nine real nodes, and to none if a read came first.

## Cause

Such a removal [looks](line-outlives-its-cart.md) at its cart first. The look is a read that the node makes as its own client, and a read that finds a cart expired saves that before it answers.

Three parts of the coordinator took the node's own replies from one list, each in its turn. The last threw away what it did not know, as too late. But while it handled the saved expiry it answered the look,
found that answer on the list, and threw it away. The removal gave up after 0.7 s, and counted as made before the deadline.

The read behind a `HINCRBY`'s quantity, and the one that dates a degraded add, lost their answers in the same way. The latter has no time limit, so each loss kept one of its 512 places for good.

## Fix

One function, `take_own_reply`, gives each reply to whichever part waits for it, whenever it comes.

## Tests

`a_removal_that_is_the_first_request_after_the_deadline_brings_no_line_back`. Every earlier story had read the cart after its deadline, to see that it had expired, and so saved the expiry beforehand.

## Cost

None.
