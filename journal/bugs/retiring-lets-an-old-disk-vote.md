---
topic: Wrong answers
---

# Retiring a data center let an old disk vote

*2027-01-09. Status: fixed.*

**Found by** independent testing by a model, of the operator's tools.

**How it showed.** A cluster went from two copies to one, and its remaining owner had come back on an old disk. Reads were stale, and did not say so.

**Cause.** A node was ready for the last step before it had caught up. As the only owner, it then voted at once.

**Fix.** A node that stays is ready only once it votes in all its partitions. A retirement waits that much longer.
Testing of that fix showed that a node's word outlasted its restart. It now counts for three seconds, unless it is repeated. A disk that is put back within those is like one that is put back once it is the only copy.

**Test.** `the_last_owner_catches_up_before_the_second_is_retired`, `a_node_that_restarts_on_an_old_disk_is_ready_no_longer`
