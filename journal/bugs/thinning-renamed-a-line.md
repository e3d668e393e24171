---
topic: Wrong answers
summary: "two functions had different ideas of a line's oldest write."
---

# A merged line was sold under two ids

*2027-01-10. Status: fixed. Found by black-box testing of checkouts in a cut.*

**How it showed.** A guest added a mug twice, logged in, and added a third. One side of a cut added a fourth, and both sides checked out. The ids differed in 30 of 30 carts, so a table of orders could not see the double sale.

**Cause.** A line's id comes from its oldest write, and a replica keeps only three stamps of a line: the first, the last, and one for the rest. The writes of a merge share one time. Of those `oldest_writes` chose one with a name, and thinning put that one second, and so dropped its name at the fourth add.
Thinning also counted units that a checkout had sold as the line's first, though the next checkout does not see them.

**Fix.** Both use one order, `Stamp::seniority`. Sold units are thinned apart from the rest.

**Cost.** For the five minutes in which a cart keeps a checkout's record, a line may have three more stamps, and a write to a cart with over three stamps reads that record.
Until every node is upgraded, one of release 0.4.0 can still drop the name, and the merge of the copies then lacks it.

**Tests.** `thinning_leaves_a_line_the_write_that_names_it`, `so_it_does_behind_units_that_a_checkout_hides`.
