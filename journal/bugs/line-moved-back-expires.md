---
topic: Wrong answers
summary: "the deadline of the emptied cart was only idle."
---

# A line that was saved for later and moved back expired

*2027-01-09. Status: fixed.*

**Found by** independent testing by a model, of carts.

**How it showed.** With no fault, three hats were saved for later, which emptied a cart with a deadline. A pen was added and the hats were moved back. Reads showed no deadline, and at the old one the hats were gone from both lists.

**Cause.** The merge left the deadline live. Thinning then filled in the returning line's birth from its moved dots, which that deadline was for.

**Fix.** A merge that empties a cart drops its deadline, as [after a login](add-expires-after-a-login.md), and at the same cost.

**Test.** `a_line_that_is_moved_away_and_back_outlives_the_deadline_of_the_cart_that_it_emptied`.
