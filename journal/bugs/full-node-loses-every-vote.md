---
topic: Hangs, crashes and refusals
---

# A full node lost every vote for one missed write

*2027-01-09. Status: fixed.*

**Found by** independent testing by a model, of storage.

**How it showed.** Two full owners were restarted, each a row behind. Neither voted in any partition.

**Cause.** The pull of that row waited for room, and no other sync with its peer could begin meanwhile. The first sync after a start does not count toward a vote.

**Fix.** A full node begins further syncs beside such a pull, for the partitions that are not in it. Those that are in it still wait together.

**Test.** `full_owners_that_have_missed_a_write_vote_in_their_other_partitions`
