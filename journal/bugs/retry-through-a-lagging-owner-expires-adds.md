---
topic: Saved data is lost, or a node is stuck
summary: "only its home was asked whether it was a retry."
---

# A retry with `expires_in` through a lagging owner made later adds expire

*2027-01-09. Status: fixed, and at level 13 superseded by [saving both as one write](../expires-in-as-one-write.md).*

**Found by** independent testing by a model, of the core.

**How it showed.** A keyed add with `expires_in` was saved while a data center was away. The cart was renewed, kept for good, or checked out and refilled. A retry through that data center, just after it was back, gave its short lifetime to 24 carts of 24.

**Cause.** A write counted as a retry only if its home had stored the first attempt. If the other owners found the twin, the add counted once, but its deadline was given as new.

**Fix.** Before a keyed write shortens a deadline, or gives one, it reads the cart with its own token. If its lines have twins there, or have ended beside other lines, it is a repeat. Asking the replicas instead would have needed new messages, and missed `w=1`.

**What failed.** Two attempts at once each took the other for the first, so neither shortened the deadline: 8 of 8, in independent testing by a model, of this fix. A repeat now also replaces a deadline that was surely given before every attempt. In doubt the longer one stays.

**Cost.** One more read for a keyed add with `expires_in` on a cart that has lines and no deadline, or a later one. One whose line is replaced at that moment only lengthens.

**Test.** `a_retry_through_an_owner_that_missed_the_first_attempt_changes_no_deadline`, seen to fail without the fix.
