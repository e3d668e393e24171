---
topic: Wrong answers
summary: "a read shows expired units as superseded, like those that a set has replaced."
---

# A `plain` login at the deadline showed the guest's line without its details

*2027-01-10. Status: fixed.*

**How it showed.** Black-box testing of the core attacked [the rule that details wait for a set](set-shows-a-losing-guests-details.md), before any release had it. The shopper's line expired during the merge, and the guest's was sold with no details, in 70 of 500 carts.

**Cause.** Any superseded rival in a line that was still there counted as set.

**Fix.** It does only if the line has a value that is no standby.

**Tests.** `a_guests_details_show_once_the_line_that_they_lost_to_has_expired`.
