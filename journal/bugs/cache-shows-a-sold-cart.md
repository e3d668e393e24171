---
topic: Wrong answers
---

# A cache in front showed a cart that had been sold

*2027-01-10. Status: fixed.*

**Found by** black-box testing by a model, from public reports about other systems.

**How it showed.** Through Varnish at its defaults, with no tokens, a strict read showed a sold cart, and not as degraded.

**Cause.** Answers said nothing of caching, and some caches then keep them for minutes.

**Fix.** Every answer has `Cache-Control: no-store`, unless its route has chosen otherwise.

**Test.** `plain_requests_get_the_same_answers_before_and_after_one_that_is_not`

**Cost.** 25 bytes an answer.
