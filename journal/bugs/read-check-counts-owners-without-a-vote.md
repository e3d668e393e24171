---
topic: Hangs, crashes and refusals
---

# `/health/reads` passed while every read failed

*2027-01-10. Status: fixed.*

**Found by** black-box testing by a model, from public reports about other systems.

**How it showed.** A data center restarted with one of its links down. HAProxy kept shoppers there, and 20 of 20 reads failed, while another could serve them all.

**Cause.** The check counted the owners in reach, whether or not they voted.

**Fix.** While it is being asked, the node also makes strict reads of 16 keys of its own choice, once a second, and the check fails if over half are refused. Counting voters would not do: a node learns that another has no vote only from a read. A slow read counts for nothing, so that overload does not make a balancer cut connections.

**Test.** `a_side_whose_owners_are_in_reach_and_cannot_vote_says_that_it_cannot_read`

**Cost.** 16 reads a second on a node that a balancer checks, which its metrics count.
