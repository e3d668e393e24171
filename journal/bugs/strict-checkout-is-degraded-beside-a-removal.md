---
topic: Wrong answers
summary: "a removed line is now ceded, and causes no doubt."
---

# A strict checkout was degraded with no fault

*2027-01-10. Status: fixed.*

**How it showed.** A trial shop removed a line in one data center while it checked out in another: 32 of 40 strict checkouts said `degraded`.

**Cause.** A clear can end a merge's claim together with its line, and so hide that merge. Any removal of a line that was bid for therefore put the answer in doubt.

**Fix.** Before its verdict a checkout cedes a removed line, as if the removal had come first. After it there is nothing to doubt: the read that led to the verdict showed no claim, and the line has been reserved since.

**Tests.** `a_checkout_beside_a_removal_in_another_data_center_is_not_degraded`, `a_checkout_beside_a_merge_and_a_clear_gets_nothing`.
