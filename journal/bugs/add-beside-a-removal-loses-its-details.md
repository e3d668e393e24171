---
topic: Saved data is lost, or a node is stuck
---

# An add just ahead of a removal loses its line's details

*2027-01-09. Status: superseded by [turns](../details-take-turns.md). Found by independent testing by a model, of the clients.*

**How it showed.** With no fault, a `HINCRBY` came within 25 ms after an HTTP `remove` was sent. It answered 2, as if first, but its unit had no details, as if second: 72 of 100.

**Cause.** The removal was dated as it began, then read the cart, and only then reached its home. A unit that came meanwhile was too late for the read and [for the date](unseen-unit-loses-its-details.md).

**Fix.** The home puts the two in order, so it dates the details anew if its copy has a unit that the removal leaves (`Row::dates_at_home`). That date travels with the delta.
It does not do so for a delta that was over 150 ms on its way. Another home may have saved that, and an add after its answer begins a new line.

**What else was considered.** Dating the removal after its read leaves the time that it takes to reach the home. Leaving dates out, and going by what the unit's issuer showed, brings removed details back whenever an issuer lags.

**Cost.** The home merges a dated removal once more, if the cart has details. A cart in which the race happens keeps 8 more bytes for good.
As before, the unit can lack the details if the removal takes over 150 ms to reach its home, or if the two go through different data centers.

**Tests.** `a_unit_that_reaches_a_removals_home_first_keeps_its_price`, which failed before. `a_removal_that_another_home_has_saved_leaves_a_later_unit_no_price_at_its_first` guards the other side.
