---
topic: Wrong answers
summary: "the later attempt now counts, so a line can be late."
---

# A retry that began a new cart expired with its first attempt

*2027-01-09. Status: fixed, at the cost of a line that can be late.*

**Found by** independent testing by a model, of the core.

**How it showed.** A keyed add timed out on a side that was being cut off, under a second before its cart's deadline. Its retry on the large side, after the deadline, got 200, and strict reads showed the line in a new cart.
At the heal that cart was empty for good, 40 times of 40. Links of 0.7 s did as well as a cut. The same script lost none of 140 on 0.2.0.

**Cause.** The attempts were twins, which end together. The first had joined the old cart, so the deadline took it, and the alias then ended the retry.

**Fix.** A deadline takes no dot by its stamp if a live twin of that dot was made after the deadline. Both then count once in the new cart, and end with its removals and deadlines. No record or message changes.

A deadline still takes both if its writer saw either, or if a read has saved either as expired. That matches a retry with no fault, which counts once although its cart has expired. Strings are left as they were, since a login must end.

Ending only the first twin was not built. A row ends the twins of every dead dot, which is what keeps a retry from bringing back a line that was bought.

**Cost.** A row does not say which attempt was answered. If that was the one in time, and another is first stored after the deadline and beyond a split, the line now stays, with no deadline. A read or a sweep before the heal prevents that.
The expected failure is `an_add_that_was_answered_in_time_expires_though_another_attempt_comes_late`.

**Test.** `a_retry_that_began_a_new_cart_does_not_expire_with_its_first_attempt` and `both_attempts_follow_whatever_is_done_to_the_new_cart` fail without the fix.
The tester's script now loses none of 60: plain, with `expires_in`, and over slow links.

## During an upgrade

The rule is a reader's, and does not wait for `upgrade finish`. Independent testing showed a new node with such a line where a node on 0.2.0 had none, in 16 carts of 16. That is open, and has no test, since the suite has no real old build.
