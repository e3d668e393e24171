---
topic: Saved data is lost, or a node is stuck
summary: "the second attempt took the first one's copy for the shopper's line."
---

# Two overlapping logins with `plain` stripped a line's details

*2027-01-10. Status: fixed.*

**How it showed.** Black-box testing of the core sent one merge twice within 0.1 s. The line had no details in 39 of 200 carts.

**Cause.** A plain number is copied under a dot that is not in the graft. The second attempt took that for the shopper's own line, and sent the details to wait behind it.

**Fix.** The copy's own dot does not count as hers.

**Tests.** `a_plain_line_that_is_sent_twice_keeps_its_details`.
