---
topic: Wrong answers
summary: "the guest's key and the id were run together."
---

# Merges of two guests shared one idempotency key

*2027-01-10. Status: fixed.*

**How it showed.** Black-box testing of clients merged `guest1` with the id 23, and then `guest12` with 3 and another `EX`. The second moved its lines, and was told that its key had been used.

**Cause.** The receipt of a merge's deadline went by the guest's key and the id, with nothing between them.

**Fix.** From level 14 the length of the guest's key comes first. Until then the old form stays, since a retry may go through release 0.4.0.

**Tests.** `merges_whose_guests_and_keys_run_together_each_give_their_deadline`.
