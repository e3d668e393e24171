---
topic: Wrong answers
summary: "units that a checkout hides passed for dots that were issued twice."
---

# A fresh context could not buy a lowered line

*2027-01-10. Status: fixed. Found by black-box testing of checkouts in a cut.*

**How it showed.** One side of a cut sold three mugs. The other added four, and took one off. After the heal every checkout with a fresh context got nothing, in 20 of 20 carts, until the first checkout's records ended five minutes later.

**Cause.** A read shows sold units as superseded in a reserved field. A context leaves out a decrement that saw dots which are now in another field, since only [a dot that was issued twice](removal-mistakes-another-write-for-its-units.md) could be. The checkout then took the decrement for a change that the shopper had not seen.

**Fix.** That reserved field does not count as another.

**Cost.** A removal with such a context now ends the decrement too. If the sold units return, because the checkout's attempts disagreed, they return whole.

**Test.** `a_fresh_context_buys_all_that_shows_beside_what_was_sold`, a property over random edits and any part of them sold.
