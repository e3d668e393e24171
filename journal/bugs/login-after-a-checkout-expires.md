---
topic: Wrong answers
summary: "a graft never knew which cart it joined."
---

# A login after a checkout expired with the old cart

*2027-01-09. Status: fixed.*

**Found by** independent testing by a model, of carts.

**How it showed.** One side of a cut added a pen and renewed the cart. The other checked out, and merged a guest's hat into the empty cart. After the heal the hat expired, in 10 carts of 10.

**Cause.** A graft's birth was left unknown, so readers put it in any older cart that turned up.

**Fix.** The graft takes its birth from the merge's read of the shopper's cart, unless that is degraded. Replicas still review it. That read now asks for clocks.

**Test.** `a_login_after_a_checkout_takes_no_deadline_of_the_old_cart_from_beyond_a_cut`.
