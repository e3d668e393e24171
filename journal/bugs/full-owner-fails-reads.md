---
topic: Hangs, crashes and refusals
---

# A full owner cannot help to read a cart that is in use

*2027-01-09. Status: open.*

**Found by** independent testing by a model, of the operator's tools.

**How it showed.** One disk of six was full, and a fellow owner was stopped. 30 of 30 carts that had had an `HDEL` and a `HINCRBY` since the disk filled got `-CLUSTERDOWN_READ`. So it was with two full disks, and on `f7b26e7c`. [The search of features](../searching-every-feature.md#what-it-found-on-the-newest-build) found the like with every disk full.

**Cause.** A read that finds a removal and another write on fewer than W owners first shares the row, since the two may be halves of one request. A full owner takes no row, so the read is degraded.

**Fix.** None. `can-stop` [no longer relies on such an owner](can-stop-relies-on-full-disks.md). Two cures were weighed, and neither was built. Storing shared rows would let reads spend the reserve that keeps the node running. Keeping them in memory needs a bound, beyond which the read fails again.

**What failed.** A third was built. A read whose sharing is turned down answers without `degraded`, and its context gets [a degraded one's mark](edit-shows-before-its-cause.md#saying-so). That passed the test below.
But such a read showed a swap of a mug for a pen that was on one disk. That node died, the shopper set the pens to 7, and a quorum showed the mug beside them. No answer had been degraded.
That trades a refusal for a wrong answer, so it was dropped. `a_read_beside_a_full_owner_is_degraded_if_an_edit_could_outlive_the_request_that_it_showed` fails with it.

The likeliest cure is to have a fallback hold the row, as it does a short write. It must then announce that to the readers, which needs a new message.

**Cost.** None.

**Test.** `a_full_owner_helps_to_read_a_cart_that_has_been_edited_without_it`, which is expected to fail.
