---
topic: Saved data is lost, or a node is stuck
summary: "it was a read and a write, and took no idempotency key."
---

# A repeated `PUT …/deadline` deleted later adds

*2027-01-10. Status: fixed.*

**How it showed.** A review of the promises found it as a caveat in the manual. Proxies and stock clients repeat a PUT, and the repeat acted on the cart as it was by then.

**Cause.** Nothing told a repeat from a new request, and an `Idempotency-Key` got a 400.

**Fix.** A request with a key is saved as an `expires_in` is, under a receipt, so its repeat moves no deadline. A time that has passed then expires the cart. Without a key, a time at which the key's last cart has expired changes nothing. Any other repeat without a key cannot be told from a new request.

**Cost.** A request with a key reads twice. If it deletes a cart, the feed calls that an expiry.

**Tests.** `a_deadline_request_that_is_repeated_with_its_idempotency_key_moves_no_deadline`, `a_time_at_which_a_cart_has_expired_deletes_no_later_cart`.
