# Retiring a data center let an old disk vote

*2027-01-09. Status: fixed.*

**Found by** independent testing by a model, of the operator's tools.

**How it showed.** A cluster went from two copies to one, and its remaining owner had come back on an old disk. Reads were stale, and did not say so.

**Cause.** A node was ready for the last step before it had caught up. As the only owner, it then voted at once.

**Fix.** A node that stays is ready only once it votes in all its partitions. A retirement waits that much longer.

**Test.** `the_last_owner_catches_up_before_the_second_is_retired`
