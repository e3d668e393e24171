---
topic: Wrong answers
summary: "it ended every deadline that its context had seen."
---

# A `clear` with an old context dropped the deadline of the lines that stayed

*2027-01-10. Status: fixed, unless its look fails or misses the line.*

**How it showed.** Black-box testing of checkouts added a line after the page was read, and then cleared the cart with that page's context. The line stayed, and never expired.

**Cause.** A clear counted as emptying the cart, whatever it left. Removing the same lines one by one kept the deadline.

**Fix.** A clear whose context has a deadline looks at the cart first, and leaves the deadline if it leaves a line. If the look fails, the deadline drops as before. The history's checker took any clear for the end of a deadline, and now takes only one that left no earlier line.

**Cost.** One round trip for such a clear. One that may take details made that look already.

**Tests.** `a_clear_with_an_old_context_drops_no_deadline_of_a_line_that_stays`. Three stories of a clear that drops its deadline now make no look.
