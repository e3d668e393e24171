---
topic: Wrong answers
---

# A retry can shorten a renewal that a checkout has voided

*2027-01-09. Status: fixed since, by [saving both as one write](../expires-in-as-one-write.md).*

**Found by** independent testing by a model, of fixes to expiry.

**How it showed.** In a cut, the large side renewed a cart and checked it out. The small side made a keyed add with `expires_in` of 15 s, renewed the cart for a day or persisted it, and added a pen. After the heal the add was retried, and 15 s later the pen was gone, in 60 carts of 60.
With no retry or no checkout, none of 180 was lost. 0.2.0 loses them even with no checkout.

**Cause.** The checkout makes the renewal void, so a read shows no deadline. `may_be_owed` then takes the retry for one whose first attempt stopped before its deadline.

**Fix.** None was tried. A read shows only the dots of a void deadline, and not which lines it saw. To give no lifetime beside any such dot would leave other carts with no deadline, or with a short one that is out of sight.

**Cost.** None.

**Test.** `a_retry_shortens_no_renewal_that_a_checkout_beyond_a_cut_has_voided` is expected to fail.
