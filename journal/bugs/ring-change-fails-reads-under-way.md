---
topic: Hangs, crashes and refusals
---

# Each change of owners failed the reads that were under way

*2027-01-09. Status: fixed.*

**Found by** independent testing by a model, of the replication core and of the operator's tools.

**How it showed.** A join, a leave or a restart at a new address gave `-CLUSTERDOWN_READ` to the reads and pops in flight, after 0.4 s.

**Cause.** A read counts only votes under the ring with which it began. It began again only if an owner had been ousted, and waited for news of another ring only in a change of data centers.

**Fix.** It begins again whenever its key has other owners, and waits up to 1.5 s once an owner has answered under another ring. So a read that ends degraded all the same can take that much longer. The first version also restarted reads that had found no copy. In a founding each then asked the previous owners of every ring that it heard of.

**Test.** `no_read_that_is_under_way_fails_for_a_change_of_owners`
