---
topic: Wrong answers
summary: "it was that of the changes alone."
---

# The token of a write with `expires_in` lacked its deadline

*2027-01-09. Status: fixed.*

**Found by** independent testing by a model, of carts.

**How it showed.** A read with `r=1` after that token showed no deadline, and was not degraded, 22 times of 400.

**Cause.** The deadline is a second write, whose token was thrown away.

**Fix.** The answer has both tokens as one, which is a few characters longer.

**Test.** `a_retry_saves_the_deadline_that_its_first_attempt_did_not_and_its_token_has_that`.
