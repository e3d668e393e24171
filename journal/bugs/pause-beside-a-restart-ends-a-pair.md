---
topic: Hangs, crashes and refusals
---

# A pause beside a restart stopped reads for a whole outage

*2027-01-09. Status: fixed.*

**Found by** independent testing by a model, of the replication core.

**How it showed.** One owner was away, and the other two were a [pair](../pairs.md). One of them stood still for 0.5 s while any other node restarted. It never voted again until the third was back.

**Cause.** A peer that has restarted cannot say that a pause was no revert, so the node catches up again. It also had its partners end their covers, since one might have become a cover by a sync from a reverted node. With no cover, it needed the absent owner.

**Fix.** While its pause is in doubt, a node holds a partner's syncs, as it holds reads. Every cover is then from before the pause, and stays. That delays such a sync by up to 8.8 s. The first version answered the syncs, and ended only the covers of those who had asked. A partner that had itself restarted always asked before it answered the check.

**Test.** `a_pause_beside_a_restart_costs_a_partner_its_vote_only_for_a_moment`
