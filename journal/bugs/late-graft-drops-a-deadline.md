---
topic: Wrong answers
summary: "it was reviewed as if its lines were new."
---

# A merge's late first attempt dropped the deadline of a cart that was never empty

*2027-01-10. Status: fixed.*

**How it showed.** Black-box testing of the core cut a node off during a merge, retried elsewhere, and removed the shopper's older line. At the heal the first attempt was saved, and 40 of 450 carts lost their deadline.

**Cause.** A write's review leaves out its own lines. So the cart seemed to have been emptied, although the retry had brought those very lines in time.

**Fix.** A write whose lines the replicas already had, under a deadline that still runs, is left as it is. The stamp that the replicas have decides that. Going by the late attempt's own, which may have no birth, left 53 of 450. Leaving out writes whose clock seemed slow left 4.

**Tests.** `a_graft_that_comes_again_drops_no_deadline_that_its_lines_have_kept`.
