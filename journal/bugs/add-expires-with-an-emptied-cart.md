---
topic: Wrong answers
summary: "its deadline could not tell that it had missed a removal."
---

# An add expired with a cart that had been emptied

*2027-01-09. Status: fixed.*

**Found by** a model's review of the design, and then on real processes.

**How it showed.** In a cut, each side removed one of a cart's two lines, and one then added a hat. Or one side checked out, having missed the cart's first deadline, and the other added. The hat expired at the old deadline, which Redis would have dropped.

**Cause.** The add's home saw a line that was gone elsewhere, and so gave it the old cart's birth. Nothing in the merged row said that this guess might be wrong.

**Fix.** A degraded write flags what it ends, and a deadline that has missed a flag takes later lines only while an earlier one is left. The entry on [signs](../flags-and-drops.md) has the costs.

**Test.** `an_add_beside_a_line_that_was_removed_out_of_sight_outlives_the_deadline_that_its_side_showed`, which had been changed to demand the loss, `a_first_deadline_from_before_a_cut_was_noticed_takes_no_add_after_a_checkout`, and `a_split_loses_no_add_that_one_redis_keeps`.
