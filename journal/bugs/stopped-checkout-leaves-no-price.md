---
topic: Saved data is lost, or a node is stuck
summary: "a merge passed over the units, and moved their details."
---

# A stopped checkout left a line without its details

*2027-01-10. Status: fixed.*

**How it showed.** Black-box testing of checkouts killed a node after its bid for part of a line, and then merged the cart. The units that stayed had no price, in 8 of 150 carts.

**Cause.** The bid has only a copy of the details, and so reserves none. The merge moved them with the other units.

**Fix.** A merge leaves a copy of the details with any unit that stays. It also leaves those of a line that an `after` token says was replaced.

**Tests.** `a_merge_leaves_their_price_to_the_units_that_a_checkout_has_reserved`, `a_copy_of_details_ends_with_the_units_that_it_was_made_for`. Half of the simulator's households now send details with every add, and every cart and order must have them.
