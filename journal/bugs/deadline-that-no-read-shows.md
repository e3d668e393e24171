---
topic: Wrong answers
summary: "reads went by the latest birth."
---

# Lines expired from a cart that showed no deadline

*2027-01-09. Status: fixed.*

Found by independent testing by a model, of the core.

**How it showed.** Both sides of a split added to an empty cart, the first with a lifetime. After the heal `TTL` was -1, and the first line then vanished, in 17 carts of 20.

**Cause.** The two lines have different births. A read showed a deadline only if it was for the latest birth, but it took the earlier one's lines all the same.

**Fix.** A read shows a deadline that is to take any line (`Timeline::running`). A string is judged as before, since only its latest value shows. So the lines of a key that is also a string can still expire unannounced.
Sparing the first line instead would not be stable: it would vanish as soon as the second was removed.

**Cost.** The other side's lines, and later adds, outlive the deadline that is now shown, until a new one is given.

**Test.** `a_deadline_that_a_delete_could_not_see_takes_no_line_from_after_that_delete`. It had demanded the hidden deadline, as had the rows of earlier versions.
So had `a_deadline_that_a_delete_could_not_see_is_not_the_next_carts`. It now demands the deadline while the old line is there, and none once only the new line is.
