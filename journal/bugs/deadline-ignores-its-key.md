---
topic: Saved data is lost, or a node is stuck
summary: "its idempotency key was ignored, and is now refused."
---

# The retry of a deadline deleted a later add

*2027-01-06. Status: fixed. Found by a separate check of the clients.*

## How it showed

A client sent `PUT /v1/carts/KEY/deadline` with an `Idempotency-Key`, and sent it again with the same key, as the documents told it to do for any write. With no fault, 30 of 30 carts lost a saved line.
Either the time had passed, and the retry deleted what had been added in between. Or the cart had been kept for good in between, and the retry made it expire.

## Cause

Those routes never read the header. Each attempt makes its own read, and writes with that read's context.

## Fix

A request that has the header is refused with a 400, and writes nothing. The error and [the guide](../../docs/concepts.md#expiry) say what to do.

The key cannot be honoured. Attempts count once because they have one context, so only their new dots need to be paired. These have different contexts, and what the second has removed cannot be brought back.
Nor can the second ask whether there was a first, since that may be out of reach. Redis's `EXPIRE` and `DEL` take no key either.

## Tests

`a_deadline_request_with_an_idempotency_key_is_refused_and_writes_nothing`.

## Cost

A client that puts a key on every request must leave it off these. `cartwheel import` was one. A resend without a key is still a new request, as on Redis.
