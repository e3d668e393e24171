---
topic: Saved data is lost, or a node is stuck
summary: "it now gives only what its first attempt may owe."
---

# A retry with `expires_in` gave its lifetime to the shopper's next cart

*2027-01-09. Status: fixed, and at level 13 superseded by [saving both as one write](../expires-in-as-one-write.md).*

**Found by** independent testing by a model, of the core.

**How it showed.** A keyed add with `expires_in` was retried beyond a cut, after the other side had checked out and added a pen. The pen expired, 12 times of 12. With no fault, a retry undid a later, shorter deadline, even the next cart's.

**Cause.** [A repeat](retry-with-expires-in.md) renewed whenever that lengthened the deadline, as it always does its own first attempt's. And a deadline is for every cart that was born before it is given.

**Fix.** A lifetime belongs just after its write's first attempt. A repeat gives none if the deadline in sight names that attempt's lines, or if the cart has been emptied of them.
It saves a later deadline's own dots again, so that its answer and token cover a deadline that an earlier attempt had left unconfirmed.
A repeat that does give a lifetime gives it only to the carts that it can see. The same mistake lay there, after an attempt that had stopped halfway.

**Cost.** A retry no longer moves the deadline on by the time since its first attempt. It makes as many requests as before.

**A line that is gone** has no stamp to show that it came before the deadline, as independent testing of that fix by a model found. We had a write with `expires_in` put the cluster's time in its receipt, and a retry go by that (`a07b0f71`).
**That lost carts, and was undone.** The time was when the attempt began at its entry, but the rule needs one by which it had been stored. After a slow first attempt, a deadline from before the add passed for a later one, and the retry did not lengthen it. Independent testing by a model lost 25 carts of 25 so, and none before.
The order of dots would need no clock, but a cart's later deadlines have a lane of their own.

**What is left.** A side that has never seen the first attempt takes a retry for a new write. A retry that only removes, or whose home has missed the first attempt, still lengthens a deadline, since it cannot be told from a first request without risking an early expiry or a further read.
A removal has no receipt. One could be given to its deadline, but it would show only that one node had stored that, and a retry that trusted it could leave the cart its old, shorter deadline.

**Tests.** `a_retry_beyond_a_cut_gives_no_deadline_to_the_next_cart` and `a_retry_with_expires_in_lengthens_no_deadline_that_followed_its_first_attempt` fail without the fix.
`a_retried_removal_with_expires_in_lengthens_no_later_deadline` is expected to fail. `the_retry_of_an_add_that_has_been_removed_lengthens_no_later_deadline` is too.
