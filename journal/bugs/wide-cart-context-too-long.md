---
topic: Bounds
---

# A wide, busy cart's context was too long to send back

*2027-01-10. Status: fixed.*

## How it showed

Black-box testing of large carts found it. Adds to 20,000 lines grew the context to 3.7 million characters, and after eight restarts it passed the 8 MiB of a request.

## Cause

Once an actor has 56 lanes, a line needs ten runs to get its own, so that passing lines leave no lanes behind. Each line thus cost eleven runs for each actor.

## Fix

In a row of 1,024 labels or more, two runs are enough.

## Tests

`the_context_of_a_large_busy_cart_fits_a_request_after_restarts` was expected to fail, and passes.

## Cost

A line of such a cart that is added to three times leaves a dead run for good, where that took eleven. The context still grows with the actors that write every line.
