---
topic: Saved data is lost, or a node is stuck
summary: "a copied value yielded to any later one."
---

# A guest's 0 took the place of the shopper's 7

*2027-01-10. Status: fixed.*

**How it showed.** Black-box testing of checkouts copied a 7 with `plain`, and then merged a guest's 0 without. The cart showed 0, and its checkout dropped the 7, in 10 carts of 10.

**Cause.** A `plain` merge always sends a standby, which shows only while its field has no other value.

**Fix.** A merge that reads a standby which shows treats it as the shopper's own. A value that would lose to it is sent as a standby behind it. Two merges that cannot see each other can still leave the 0 in front.

**Tests.** `a_guests_zero_does_not_hide_a_number_that_an_earlier_merge_copied`.

## What is left

Two merges that miss each other leave just what they leave if the 0 is merged first: a `plain` field never replaces a value that the cart has. `a_plain_merge_after_a_guests_zero_leaves_the_zero` shows that. Only clocks could say which came first, so a cure has to prefer the other order always. Neither of these was built:

- **Send a 0 as a standby with a late turn.** That passes the open test, but a guest's 3 hides the 7 in the same way, and a quantity cannot be a standby, since it must add up.
- **Show a standby whose merge saw no rival beside any other value.** It would then override a 0 that the shopper had set herself, out of that merge's sight.
