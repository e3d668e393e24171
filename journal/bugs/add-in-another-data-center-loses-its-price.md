---
topic: Saved data is lost, or a node is stuck
summary: "the removal's replicas knew of the add, and nobody asked them."
---

# An add that raced a removal in another data center lost its price

*2027-01-10. Status: fixed, but for a unit beyond a split, or a clear of over 1,000 priced lines.*

**How it showed.** A review of the promises found it as a caveat in the manual. An add that was saved in full before the removal was, but after the removal's read, stayed with no details. So did one that came during a checkout or a merge.

**Cause.** Only the removal's read, and its own home, could spare the details.

**Fix.** A removal of details has its replicas report those lines with their confirmations. A unit that they had gets a copy of the details before the answer. A checkout and a merge save such a copy in their last write. See [the decision](../details-and-the-last-unit.md).

**Cost.** The names of the lines go with the removal, up to 1,000 of them. Only a race takes a second round.

**Tests.** `a_unit_that_is_saved_in_another_data_center_before_a_removal_keeps_its_price`, `a_unit_that_is_added_during_a_checkout_keeps_its_price`.
