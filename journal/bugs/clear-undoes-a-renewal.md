---
topic: Wrong answers
summary: "a shorter deadline from beyond a split was all that was left."
---

# A checkout undid a renewal, and an add expired

*2027-01-09. Status: fixed.*

**Found by** a model's review of the design, and then on real processes.

**How it showed.** One side of a cut shortened a cart's lifetime. The other then renewed it, added a pen, and after the short deadline cleared the cart with a context from before the pen. The pen was gone at the heal.

**Cause.** The clear killed the renewal, which alone had outlasted the short deadline.

**Fix.** The clear saves a drop, and the degraded deadline a flag. A deadline that has missed both takes only what a read has shown as expired. The entry on [signs](../flags-and-drops.md) has the costs.

**Test.** `a_clear_does_not_undo_a_renewal_of_a_deadline_that_was_shortened_out_of_sight`.
