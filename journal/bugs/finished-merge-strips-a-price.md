---
topic: Saved data is lost, or a node is stuck
summary: "all that was left of its claim was the details."
---

# Finishing a stopped merge took the price of a line that stayed

*2027-01-10. Status: fixed.*

**How it showed.** Black-box testing of the core killed a merge's node after its claim, and set the line's quantity with no details. A minute later the sweep finished the merge, and the line had no price, in 13 of 20 carts.

**Cause.** The `set` had replaced the claimed units, so the sweep moved only their details.

**Fix.** The line that stays [gets a copy](../details-and-the-last-unit.md), and a graft has no details of a line that stays whole. A first version sent none without a unit at all. That lost the details of a line which a merge in a cut had moved without seeing them, as `a_merge_in_a_cut_keeps_the_details_that_it_has_not_seen` showed.

**Tests.** `the_sweep_leaves_its_details_with_a_line_that_was_set_after_its_merge_stopped`.
