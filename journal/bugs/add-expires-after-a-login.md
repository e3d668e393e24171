---
topic: Wrong answers
summary: "a merge left the deadline live."
---

# An add expired with a guest's cart that a login had emptied

*2027-01-09. Status: fixed.*

**Found by** independent testing by a model, of carts.

**How it showed.** One side of a cut merged a guest's cart away. The other then added a pen to it, which expired at the old deadline in 10 carts of 10.

**Cause.** A merge's clearing was not reviewed as an emptying, so the deadline stayed, and took any line with the old birth.

**Fix.** The clearing counts as the removal of the lines that it moves, and leaves the same [signs](../flags-and-drops.md). A merge that empties a cart with a deadline takes one more round.

**Test.** `an_add_outlives_the_deadline_of_a_cart_that_a_login_emptied_out_of_sight`.
