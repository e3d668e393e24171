# A full owner cannot help to read a cart that is in use

*2027-01-09. Status: open.*

**Found by** independent testing by a model, of the operator's tools.

**How it showed.** One disk of six was full, and a fellow owner was stopped. 30 of 30 carts that had had an `HDEL` and a `HINCRBY` since the disk filled got `-CLUSTERDOWN_READ`. So it was with two full disks, and on `f7b26e7c`. [The search of features](searching-every-feature.md#what-it-found-on-the-newest-build) found the like with every disk full.

**Cause.** A read that finds a removal and another write on fewer than W owners first shares the row, since the two may be halves of one request. A full owner takes no row, so the read is degraded.

**Fix.** None. `can-stop` [no longer relies on such an owner](bug-can-stop-relies-on-full-disks.md). Two cures were weighed, and neither was built. Storing shared rows would let reads spend the reserve that keeps the node running. Keeping them in memory needs a bound, beyond which the read fails again.

**Cost.** None.

**Test.** `a_full_owner_helps_to_read_a_cart_that_has_been_edited_without_it`, which is expected to fail.
