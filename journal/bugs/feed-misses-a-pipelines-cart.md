---
topic: Wrong answers
summary: "an add and its removal made one write, which changed nothing."
---

# The feed missed a cart that one pipeline filled and emptied

*2027-01-10. Status: fixed.*

**How it showed.** It was a known issue, with no fault. After a checkout, one pipeline added a line and removed it. The feed's last word on the key stayed `checked_out`.

**Cause.** A pipeline's commands on a key are one job, and their changes cancelled. Only a copy that shows a line moves [the sale mark](feed-was-wrong-about-checkouts.md#the-fix) on.

**Fix.** A job that fills a checked-out key and leaves it empty ends after the command that filled it. The rest are a second job. A transaction or a script is one command, and no reader could have seen its line.
Ending every job at its first line after a checkout was rejected: that is how most shoppers' next carts begin, and it would cost each a second write.

**Cost.** One more read and write, for just such a pipeline.

**Test.** `a_cart_that_one_pipeline_fills_and_deletes_is_no_longer_checked_out`, which was expected to fail.
