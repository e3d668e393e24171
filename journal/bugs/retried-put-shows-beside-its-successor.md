---
topic: Wrong answers
summary: "an object's context has the receipts of its last sixteen puts."
---

# A retried put shows beside what replaced it

*2027-01-09. Status: fixed, for the last sixteen puts.*

**Found by** random search in the simulator, in 2 of 20,052 fresh seeds (9102493 and 9102896, on `913d3424`).

**How it showed.** A read of an object showed a value that another put had replaced. Both reads were in a partial cut and not degraded: one had `r=1`, and the other's cluster had local reads. The final copies were right.

**Cause.** In both, the value had been retried through a node out of its first attempt's reach. We infer that a later edit's context brought that node the first attempt's dot as dead, but not its receipt, so nothing tied the retry to it. A story with those steps shows the same.

**Fix.** A replica that shows an object which is not known to be on every owner's disk sends its latest sixteen receipts with it, and those go in the context. A put's updated context keeps the receipts of the puts that it replaces.
No form changes, and the read takes no further round. A context has room for no more, which is the same limit as a cart's.

**What failed.** Another was tried first. A context has the receipts of ended writes if its read was degraded, or stayed in one data center while an owner was late. We dropped the condition on the data center (`may_be_cut_off`, in `serve/read/sharing.rs`).
Seed 9102896 then passed, though any change of timing may do that. Seed 9102493 ran exactly as before, and the story still failed. We infer that their readers had not found the owner late.
So every context needs the receipts that some owner is not yet known to have. Fetching them would cost a busy key's reads a further round.

**Cost.** Up to about 400 bytes in such an answer, in its context before that is encoded, and in the next put. Objects that are put without idempotency keys pay nothing, and nor do carts.

**Test.** `a_retried_put_does_not_show_beside_an_edit_that_knows_it_to_be_replaced` and `nor_beside_one_whose_context_came_from_the_put_that_replaced_it`.
