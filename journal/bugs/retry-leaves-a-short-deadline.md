---
topic: Wrong answers
---

# A retry left its cart a short deadline that had never seen it

*2027-01-09. Status: fixed, and at level 13 superseded by [saving both as one write](../expires-in-as-one-write.md).*

**Found by** independent testing by a model, of fixes to expiry.

**How it showed.** A keyed add with `expires_in` of a day crossed a slow link, and its client hung up. Meanwhile the cart got a deadline of 9 s, and a strict read still lacked the add. The retry answered 200 and gave no deadline, so 28 carts of 45 expired. 0.2.0 lost none.

**Cause.** [An earlier fix](retry-renews-the-next-cart.md) had a retry spare any deadline that was given after its line was stamped. But a line is stamped before anyone can see it.

**Fix.** A retry leaves a shorter deadline only if that names its line.

**Cost.** A renewal that is made by a cart's home names only the youngest lines. So a retry can lengthen such a renewal, which itself only lengthened the deadline.

**Test.** `a_retry_lengthens_a_later_deadline_that_never_saw_its_first_attempt`, which failed before the fix.
