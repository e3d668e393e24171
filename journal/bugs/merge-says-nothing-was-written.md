---
topic: Wrong answers
summary: "the deadline's write was refused after the lines had moved."
---

# A merge with `EX` moved its lines, and said that nothing was written

*2027-01-10. Status: fixed.*

**How it showed.** Black-box testing of clients half closed a connection during `CART.MERGE … EX`. In 18 of 60 the lines moved, the deadline was dropped, and the reply was `-TRYAGAIN`.

**Cause.** The deadline was a second write, whose error was given for the whole command.

**Fix.** It is [in the graft's delta](login-loses-its-lines-at-a-deadline.md). If that is refused the claim is withdrawn, and any failure after it is unconfirmed.

**Tests.** `a_merge_with_a_lifetime_keeps_its_lines_whenever_the_old_deadline_passes`, `a_strict_merge_that_is_cut_off_has_moved_nothing_if_it_says_so`.
