---
topic: Wrong answers
summary: "a caveat outlived the line that it described."
---

# A checkout with an updated context bought nothing

*2027-01-10. Status: fixed. Found by black-box testing of checkouts, and two more cases by a property test.*

**How it showed.** A mug had two prices. Its shopper removed it and added it again, each time with the context of her last answer. A checkout with the last context got nothing, in 10 of 10 carts, with no fault.

**Cause.** A context has a caveat for each line whose dots do not tell what it showed. `with_caveats` derives those from a cart, and a second function kept them up through the client's own writes. That one forgot removals.

**Fix.** A caveat counts only while its context has the field, and a write that begins a field again drops it.
The obvious cure, to drop caveats at the removal, does not work. A removal's delta has dots and no names, and a context knows a long name only by another hash than its caveat's.

The new property, that with no rival an updated context buys all that shows, then failed in a second way. An add to a line that also has a text raises the caveat, but not what the line shows. Such a caveat may now be ahead by as many units as the line has.
Two narrower forms of that rule failed first: a line can show a number although one of its values is a text, and added units can pay a debt.

**What is left.** The property leaves out merges. After one, her own `set` can bring out a guest's value that she has not seen, and the checkout then rightly leaves the line.

**Cost.** None in bytes. Contexts keep their form.

**Test.** `with_no_rival_an_updated_context_buys_all_that_shows`.
