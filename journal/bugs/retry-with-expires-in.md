---
topic: Wrong answers
summary: "it replaced whatever deadline the key had by then."
---

# A retry with `expires_in` made later adds expire

*2027-01-09. Status: fixed, and at level 13 superseded by [saving both as one write](../expires-in-as-one-write.md).*

**Found by** independent testing by a model, of carts.

**How it showed.** A keyed add with `expires_in` was resent after its cart had been kept for good, renewed, or checked out and filled again. The cart expired with the retry's lifetime, in 15 cases of 15.

**Cause.** Only the changes carried the key. The deadline was always read afresh and replaced.

**Fix.** A saved write says whether its home had stored an earlier attempt. Such a repeat only lengthens a deadline, or gives one to a cart that still has a line which the write made or saw. So it still completes an attempt that stopped halfway.
A write that only removes has no receipt. It counts as a repeat if a read before it shows none of the lines that it ends, or [fails](slow-removal-drops-its-lifetime.md). That read is the cost, and a retried add makes one more too.
The lifetime is still no part of what a key stands for: that would refuse retries across the upgrade.

**Test.** `a_retry_with_expires_in_shortens_no_deadline_and_gives_none_to_a_new_cart`.
