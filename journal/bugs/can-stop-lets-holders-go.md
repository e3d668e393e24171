---
topic: Wrong answers
---

# `can-stop` let the only copies of saved writes go

*2027-01-09. Status: fixed.*

**Found by** independent testing by a model, of the operator's tools.

**How it showed.** Just after a heal, `can-stop` said yes for a machine that alone had the writes of the cut. Once it had stopped, strict reads lacked them.

**Cause.** `can-stop` counted votes, and did not ask who holds degraded writes.

**Fix.** Each node names the owners that lack its degraded writes. It cannot stop while one of those is up, unless a voter that stays backs it. A restart after a heal therefore waits for the handoff.

**Test.** `a_holder_names_the_owners_that_lack_its_degraded_write`, `a_holder_waits_for_the_owners_that_are_up_unless_its_backer_stays`
