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
