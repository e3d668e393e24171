---
topic: Wrong answers
---

# A renewal that saw no cart cost the cart its deadline

*2027-01-09. Status: fixed.*

**Found by** a run of the test suite.

**How it showed.** A cart got a line and a deadline within 20 ms. The small side of a split, which had no copy, renewed it. After the heal it had no deadline.

**Cause.** The degraded renewal flagged itself. That shook the first deadline, which its home had given with no read, and for which so young a line is no witness.

**Fix.** A deadline that saw no cart takes no line, so it needs no flag. Other flags can still cost such a cart its deadline, as the known issues say.

**Test.** `an_expire_that_sees_no_cart_answers_zero_where_stale_answers_are_accepted` failed in 14 runs of 18.
