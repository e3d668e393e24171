---
topic: Saved data is lost, or a node is stuck
summary: "the lines were saved before the deadline, and the renewal after it."
---

# A login with `expires_in` lost the guest's lines

*2027-01-10. Status: fixed.*

**How it showed.** Black-box testing of checkouts spread 100 logins over the last 200 ms of the shoppers' carts. About 13 answered 200, and left the guest's line in neither cart.

**Cause.** The renewal was a write of its own, after the graft and the guest's clearing. The graft joined the old cart, which expired before the renewal read it. A merge that the sweep finished got no renewal at all.

**Fix.** The graft's write has the `expires_in`, so lines and deadline are one delta. Its receipt goes by the merge's idempotency key alone, since a retry's graft may differ. From level 14 a claim has the lifetime too. Whoever finishes the merge gives it, unless the graft has arrived or the cart's deadline is later.

**Cost.** One write fewer. The look for the deadline now comes while both carts are held, which keeps their other edits waiting for one more round trip.

**Tests.** `a_merge_with_a_lifetime_keeps_its_lines_whenever_the_old_deadline_passes`, `a_merges_retry_moves_no_deadline`, `the_sweep_gives_a_stopped_merge_its_lifetime_and_shortens_none`. The households aim logins at deadlines, and no earlier deadline excuses their loss.
