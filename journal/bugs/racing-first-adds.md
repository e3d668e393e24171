---
topic: Wrong answers
summary: "two writes in one delta passed for one."
---

# Racing first adds lost the deadline

*2027-01-09. Status: fixed.*

**Found by** independent testing by a model, of the Redis interface.

**How it showed.** A new cart got an add with `EXPIRE`, and within 2 ms another add. `TTL` was then -1 in about 100 carts of 2,400, and only one line expired.

**Cause.** Both were stamped from the home's empty copy, with different births. The home saved them as one delta, so no copy had one without the other, and none had a doubt.

**Fix.** A home sends the outline of a delta that has a line which its own deadline is not for. The later add is then amended, in one more round.

**Test.** `a_carts_first_adds_share_the_deadline_that_one_of_them_brings`.
