---
topic: Wrong answers
summary: "a slow read passed for a repeat."
---

# A removal behind a slow link lost its `expires_in`

*2027-01-09. Status: fixed, and at level 13 superseded by [saving both as one write](../expires-in-as-one-write.md).*

**Found by** independent testing by a model, of the core.

**How it showed.** With round trips of 0.6 s, a removal with `expires_in` got 200, and its cart kept a longer deadline: 10 of 10.

**Cause.** [The read that tells a repeat](retry-with-expires-in.md) was given 0.5 s, and a timeout counted as a repeat.

**Fix.** The removal waits for that read. If it fails, the answer says `degraded`.

**Cost.** Such a removal is saved a slow read later. Its answer already waited for one.

**Test.** `a_removal_behind_a_slow_link_shortens_its_carts_deadline`, seen to fail without the fix.
