---
topic: Wrong answers
summary: "its last write ended whatever deadline its last read showed."
---

# A checkout dropped the deadline of a later add

*2027-01-10. Status: fixed.*

**How it showed.** Black-box testing of checkouts added a line with `expires_in` in one data center during a `take` in another. The line stayed, and in 17 of 60 carts never expired.

**Cause.** A checkout takes the lines of its first read, and ended the deadline of its last.

**Fix.** It ends the deadline only if no line stays from when that was given, which is the rule of merges. A line that it has ceded keeps its deadline too.

**Tests.** `a_checkout_drops_no_deadline_that_came_with_a_line_which_stays`.
