---
topic: Wrong answers
summary: "nothing said how long the dropped deadline was to last."
---

# An add with a lifetime never expired after a cut

*2027-01-10. Status: fixed for deadlines that are not degraded.*

**How it showed.** An audit had one side of a cut renew a cart for 10 s and check it out. The other then added a line with `expires_in`, and was not degraded. The line never expired, in 40 carts of 40.

**Cause.** A deadline that has missed a flag and a drop is void, since the dropped deadline may have come later, and been longer. A drop has no time.

**Fix.** From level 14 a degraded deadline notes its end in a run of dead dots, of which the longest stays. A deadline that most owners have saved can only have missed degraded ones, so it ends at its own time or the noted one, whichever is later. It takes no line that was made after its own. A time on every drop would also serve degraded deadlines, but would not fit in a deleted key's 40 bytes, and an updated context does not know the end of the deadline that it drops.

**Cost.** About 8 bytes, for good, in a key that has had a degraded deadline. The note is in a lane of times. In an ordinary lane a home took it for a removal, which broke a turn and a sequence of traces.

**Tests.** `a_deadline_that_missed_a_renewal_and_a_checkout_ends_with_the_later_of_the_two`.
