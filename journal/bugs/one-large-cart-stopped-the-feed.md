---
topic: Hangs, crashes and refusals
---

# One large cart stopped the feed

*2027-01-10. Status: fixed.*

## How it showed

Stress testing at the system's limits found it. From the change of a cart of over 28 MiB on, every page got 400, "these carts are too large for one batch", even with `limit=1`.

## Cause

A page is halved until its carts fit 32 MiB together, but one cart cannot be halved.

## Fix

A batch of one cart is read as `GET` reads it, at any size. That goes for `/v1/batch/read` too.

## Tests

`a_cart_that_is_too_large_for_a_batch_does_not_stop_the_feed`.

## Cost

None.
