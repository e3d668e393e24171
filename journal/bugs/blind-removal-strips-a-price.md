---
topic: Saved data is lost, or a node is stuck
summary: "its look found no owner, and it went on without."
---

# A removal in a stall took the price of the units that stayed

*2027-01-10. Status: fixed, unless no owner is in reach at all.*

**How it showed.** Black-box testing of large clusters killed a node that owned nothing of the cart, and 12 of 85 lines lost their price. A review then showed it on six nodes, by pausing the entry's peers for a second: 60 of 240. No answer was degraded.

**Cause.** A removal looks at the cart for 0.7 s to spare the details of what it leaves. If that look failed it removed them unchecked, and then waited for the very owners that it had not heard.

**Fix.** A removal whose look finds no owner first saves an empty write, which waits just as it would have. It then looks again. If there is still no owner, the details go, and its answer is degraded. See [the decision](../details-and-the-last-unit.md).

**Cost.** Such a removal makes one more write and one more read among the nodes in reach.

**Tests.** `a_unit_keeps_its_price_although_a_removals_look_finds_no_owner`.
