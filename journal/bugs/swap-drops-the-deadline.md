---
topic: Wrong answers
summary: "the order of a request's changes now counts."
---

# "Add a pen, remove the mug" dropped the deadline

*2027-01-06. Status: fixed. Found by a separate check of the clients.*

## How it showed

With no fault and a fresh context, one request added a pen and removed a cart's only other line. The cart was never empty, but it lost its deadline and never expired. The same in `MULTI` kept it.
So did a cart whose oldest line was removed and added again in one request, beside a line that was added after the deadline had been given.

## Cause

Expiry went by what a request comes to in each field, which has no order. It took the first request for an emptying, and did not take the second for a removal.

## Fix

A plan remembers which fields it removes, and whether it had a line of its own from then on. A request empties the cart only if no line is left between two of its changes, as on Redis.

## Tests

`a_request_that_replaces_every_line_keeps_the_deadline_unless_it_empties_the_cart_first` and `a_line_that_is_removed_and_added_again_beside_a_later_one_keeps_the_deadline`.

## Cost

While any cart has a deadline, a request that removes a line and adds it again waits for a look, like any other removal.
