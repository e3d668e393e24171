---
topic: Hangs, crashes and refusals
---

# The feed gave 410 when leavers' names were used again

*2027-01-09. Status: fixed.*

Found by independent testing by a model, of the clients. A node left each data center and a new one took its name, while the reader paused. It got 410, though heirs had every change.

**Cause.** A cursor knew a member only by its name, so the new list looked like a lost disk. And the new record replaces the one that said how the last holder went.

**Fix.** A name's record counts the holders just before this one that left in good order. A cursor keeps each member's generation, and takes such a successor for a newcomer.
The count is in the high bits of the record's revision, so that records keep their form, and a node of 0.2.0 claims none.

**Rejected.** Trusting any new generation: after a removal, changes would be missed with no 410.

**Cost.** A byte of the cursor for each member. A name that changes hands over six times in one pause still counts as a lost list.

**Test.** `a_cursor_outlasts_leavers_whose_names_are_used_again`.
