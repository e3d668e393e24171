---
topic: Wrong answers
summary: "an old context's time passed for a deadline that was over."
---

# A checkout across the upgrade kept its deadline

*2027-01-09. Status: fixed.*

**Found by** independent testing by a model, of operating.

**How it showed.** A clear had a context from build `207d5b7c`, and left a line. That line and later adds expired at the deadline which the clear had seen, in 20 carts of 20.

**Cause.** That build's contexts hold the time of the read, which 0.2.0 takes for the deadline. So the clear spared the deadline as perhaps over, and no replica asked for the review that would have dropped it.

**Fix.** A replica doubts every emptying that leaves a deadline, so the stored deadline decides, and no context's time. A new version of contexts would not have told those of 0.2.0 from older ones. Such a write's confirmations carry outlines.

**Test.** `a_clear_drops_a_running_deadline_whatever_time_its_context_has`.
