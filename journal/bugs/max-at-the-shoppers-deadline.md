---
topic: Wrong answers
summary: "it now sends the rest to her next cart."
---

# A merge with `max` or `plain` lost units as the shopper's cart expired

*2027-01-09. Status: fixed. From level 13 [nothing is left unsent](../sending-every-line.md), so this rule is idle.*

**Found by** independent testing by a model, of the clients' interfaces.

**How it showed.** With no fault, merges were sent up to 250 ms before the shopper's deadline. In 32 of 300 her next cart had only what the guest's had exceeded her old one by, and the guest's was empty. Release 0.2.0 did the same.

**Cause.** The graft was fitted to the lines that the merge had read. But a graft is stamped when it is sent, and amended if its replicas get it after the deadline. So it began her next cart.

**Fix.** If her deadline may have passed by the time that a fitted graft is saved, the merge reads her cart again. If her lines have expired and none of the graft has ended, it sends what it had left out, before it clears the guest's cart.
Its move then records no unit as unsent, or a correction would take back two for one. If the merge stops before that, the guest still has every line.

Three other cures were weighed, and not built:

- Dating the graft back to the deadline, as for [a transaction](write-at-the-deadline.md), would need its review turned off. It would also expire the guest's whole cart, however late the graft was saved.
- Sending the whole graft whenever the deadline is near adds the quantities up if the cart is renewed.
- Checking the time just before the graft leaves the time that saving it takes.

**Cost.** Such a merge takes one more read, and perhaps a write, while it holds the guest's cart. A read between its two writes shows only the first.
If her cart cannot be read, or only by a degraded read that still shows the old deadline, the rest is sent and the merge is degraded. She then has too much if the cart was renewed.
What `max` paid towards a line of hers below zero also stays in the next cart. These three costs are reasoned, and have no test.

**Test.** `a_merge_with_max_brings_all_or_nothing_to_the_cart_after_an_expiry` lets the deadline pass before each step of a merge, and fails without the fix. The tester's script now loses units in none of 600 merges.
