---
topic: Tests and examples
summary: "two checkouts with one id can hold different adds."
---

# The advice to make a line's id unique dropped units

*2027-01-10. Status: fixed. Found by a trial of the manual as a shop would use it.*

**How it showed.** A shopper added a mug, then one more on each side of a cut, and bought on both. The storefront ordered two of her three, and her cart was empty.

**Cause.** A line's id comes from its oldest add. Two answers with one id share that add, but each may have later ones of its own. The manual said to make the id unique, and the storefront kept the larger sale.

**Fix.** The manual says to hold the second order, and have the shopper confirm the total. The storefront keeps every sale, orders the largest, and shows how many more may be due.
No shop can work the total out, since an answer does not name each add. That would take an id for every add, which a line cannot keep.

**Test.** `the_storefront_drops_no_unit_of_a_line_that_both_sides_of_a_cut_sell`.
