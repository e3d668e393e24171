---
topic: Saved data is lost, or a node is stuck
summary: "the error of its last step was given for the whole command."
---

# A checkout that "wrote nothing" emptied the cart

*2027-01-10. Status: fixed.*

**How it showed.** Black-box testing of checkouts cut a node off as it ran `CART.TAKE`. It answered `-CLUSTERDOWN_READ`, so the shop went on with a new order number. That checkout finished the refused one, and got nothing: 5 to 8 of about 240 failed checkouts.

**Cause.** The bid was saved, and the failure of the read that follows it went to the client as it was.

**Fix.** Every failure after the bid is `Inexact::HalfDone`, which is `-UNCONFIRMED`, or a 503 with the code `unconfirmed`. See [the decision](../finishing-or-unconfirmed.md).

**Tests.** `a_strict_checkout_that_is_cut_off_fails_and_its_retry_settles_it`. The simulator's households now give up requests that were only refused, and meet cuts between two steps.
