# A retried put shows beside what replaced it

*2027-01-09. Status: open.*

**Found by** random search in the simulator, in 2 of 20,052 fresh seeds (9102493 and 9102896, on `913d3424`).

**How it showed.** A read of an object showed a value that another put had replaced. Both reads were in a partial cut and not degraded: one had `r=1`, and the other's cluster had local reads. The final copies were right.

**Cause.** In both, the value had been retried through a node out of its first attempt's reach. We infer that a later edit's context brought that node the first attempt's dot as dead, but not its receipt, so nothing tied the retry to it. A story with those steps shows the same.

**Fix.** One was tried, and not kept. A context has the receipts of ended writes if its read was degraded, or stayed in one data center while an owner was late. We dropped the condition on the data center (`may_be_cut_off`, in `serve/read/sharing.rs`).
Seed 9102896 then passed, though any change of timing may do that. Seed 9102493 ran exactly as before, and the story still failed. We infer that their readers had not found the owner late.
So every context would need the receipts that some owner is not yet known to have. That costs a busy key's reads a further round, and a context has room for only sixteen.

**Cost.** None.

**Test.** `a_retried_put_does_not_show_beside_an_edit_that_knows_it_to_be_replaced`, which is expected to fail.
