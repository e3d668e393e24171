---
topic: Wrong answers
summary: "a merge brought a zero that its line did not show."
---

# A merge showed −1 for −3

*2027-01-10. Status: fixed. Found by black-box testing of the clients, with a matrix of 2,500 merges. An earlier search had seen it once.*

**How it showed.** The shopper had set a field to −2. The guest had set it to 0, and lowered it by one. The merge showed −1, in 10 of 10 carts, with no fault.

**Cause.** Other numbers move as units, which add up. A zero moves as a value, so that the field exists. It came whenever the line was no quantity, and as the larger of two concurrent values it hid the shopper's −2.

**Fix.** It comes only if the line shows 0. A debt already makes the field exist.

**Cost.** None.

**Test.** `a_zero_that_was_lowered_adds_up_with_a_negative_number`.
