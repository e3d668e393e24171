---
topic: Wrong answers
summary: "it lent its time to another."
---

# An add can expire with a deadline that a checkout beyond a cut should have dropped

*2027-01-09. Status: fixed.*

**Found by** a longer run of the model of expiry, in 29 histories of 200,000. It was not shown on real nodes.

**How it showed.** Only the first was read, seed 3446. In a cut, one side gave a cart its first deadline. The other cleared the cart. The first then added a line, which expired with the deadline that its side showed. One Redis would have dropped that deadline at the clear.

**Cause.** That history lost nothing. The first side cleared the cart later, and one Redis would then have deleted the line too. So it was in 27 of the 29.
In the other two, the dropped deadline took no line by itself, but lent its time to a shorter one that the other side had given to its next cart.

**Fix.** [It lends none](../carts-that-meet.md). The model now counts such a clear as a removal.

**Cost.** None.

**Test.** `a_deadline_that_a_checkout_missed_lends_no_time_to_the_next_carts`, `nor_does_a_deadline_that_saw_no_cart` and `no_history_of_one_cut_loses_an_add_to_a_dropped_deadline`.
