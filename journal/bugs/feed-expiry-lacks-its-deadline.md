---
topic: Wrong answers
---

# The feed's expiry lacked its deadline

*2027-01-09. Status: fixed. Found by independent testing by a model, of the clients.*

**How it showed.** With an owner away, an `EXPIRE` or `PERSIST` came too late and answered 0. The feed's last `expiry` could then lack `expires_at`: two readers differed on 23 of 7,614 keys.

**Cause.** Such a command saves a deadline for a cart that may be out of sight. A row shows only its last stretch of deadlines, so an entry that was listed after that had the lines and no deadline.

**Fix.** The page takes `expires_at` from the entry's [epitaph](feed-guessed-how-a-cart-ended.md), which names the deadline that took the lines. Entries from before an upgrade is finished have none, and show as before.

**Cost.** None.

**Test.** `an_expiry_has_its_deadline_although_a_renewal_came_too_late`, which failed before.
