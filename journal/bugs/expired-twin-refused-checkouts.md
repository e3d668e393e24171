---
topic: Hangs, crashes and refusals
summary: "a context named a twin that no copy had."
---

# A fresh context could not be checked out once a merged, retried add had expired

*2027-01-10. Status: fixed. Found by black-box testing of the core, with one shopper's retries and lifetimes against a model.*

**How it showed.** A guest's add was sent to two data centers. She logged in, and the cart expired. Every strict checkout with the context of a fresh read then got 503, in 16 of 20 carts. That lasted until the expired lines were destroyed: seconds with no fault, and for as long as any member was down.

**Cause.** The merge brings one twin, and an alias that names the other. A read hides expired lines by superseding them, and the alias spread that to the absent twin. So the context named a write that no copy of this cart has, and the checkout waited for it.

**Fix.** What a read shows has no dot that only an alias names.
The other way to hide lines, for checkouts and moves, is not affected: contexts leave out all that it hides.

**Cost.** A second pass over a cart that has such an alias and an expired line.

**Test.** `an_expired_cart_shows_no_twin_that_its_row_lacks`.
