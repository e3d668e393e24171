---
topic: Wrong answers
summary: "a checkout's write was not among its connection's own."
---

# A connection showed the lines that it had sold

*2027-01-10. Status: fixed.*

**How it showed.** Black-box testing of checkouts ran `CART.TAKE` in one cut, and `HGETALL` on the same connection in another, with every copy of the checkout out of reach. It showed the lines in 13 of 60 carts.

**Cause.** The checkout never had its connection remember its answer. Nor would that have been enough: an answer ends no line, and nothing hid the lines once it was merged into a read.

**Fix.** It is remembered, and a read that gains such a record hides its lines.

**Tests.** `a_read_lacks_what_its_connection_has_checked_out`.
