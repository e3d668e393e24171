---
topic: Wrong answers
summary: "only its first read was strict."
---

# A strict checkout sold a line twice as a cut began

*2027-01-10. Status: fixed.*

**How it showed.** Black-box testing of checkouts cut a data center off under 200 strict checkouts. About 30 answered 200 and `degraded`, and about 10 lines were sold again on the other side. Strict merges were degraded too.

**Cause.** `strict` applied only to the first read. An attempt that later lost its majority answered at once, like any other.

**Fix.** A strict attempt that loses its majority records no answer, and fails as half done. A strict merge whose graft is degraded leaves the guest's lines claimed, and fails likewise. See [the decision](../finishing-or-unconfirmed.md).

**Cost.** A strict merge now needs a read of the shopper's cart that is not degraded, whatever its terms.

**Tests.** `a_strict_checkout_that_is_cut_off_fails_and_its_retry_settles_it`, `a_strict_checkout_leaves_a_line_that_has_returned_in_the_cart`. The households demand that no strict answer is degraded, and excuse no double for a strict checkout.
