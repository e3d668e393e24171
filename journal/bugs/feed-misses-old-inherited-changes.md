---
topic: Wrong answers
---

# The feed missed what leavers had passed on to an earlier build

*2027-01-09. Status: fixed.*

**Found by** independent testing by a model, of the operator's tools.

**How it showed.** On `7f71fbe4` a reader was behind, and all the owners of some carts left. Every node was then started on a later build. 75 of 150 deletes never came, and the page said `caught_up`. An upgrade from 0.2.0 cannot meet this, since its leavers pass nothing on.

**Cause.** The bound on leavers' changes put a stretch before the time in their keys. A lookup missed the older keys, and took that for a change that was too old. Nothing dropped them either, nor that build's remarks on expiries, so names and lines stayed on disk for as long as the feed had a reader.

**Fix.** A lookup that misses tries the older key. Trimming drops those keys by their age, and the remarks at once. Rewriting them at the start was rejected, since that build put no bound on their size.

**Cost.** Two more dropped ranges at each trim, and a second lookup for a change that is too old.

**Test.** `a_leavers_change_that_was_filed_with_no_stretch_is_read_until_it_is_too_old`, which failed before the fix.
