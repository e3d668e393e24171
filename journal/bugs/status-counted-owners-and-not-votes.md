---
topic: Wrong answers
summary: "an owner that is up may have no vote, and a cover has two."
---

# `status` counted owners, and not votes

*2027-01-10. Status: fixed. Found by black-box testing of the operator's tools.*

**How it showed.** After a power cut that one data center did not come back from, `status` said "Impaired, still serving", and 30 of 30 strict reads then failed. While covers served every read in an outage, it said "Failing".

**Cause.** It counted each partition's owners that were up.

**Fix.** Each member reports where it votes, covers or takes care, and `status` counts those. A member of release 0.4.0 does not say, and counts as voting.

**Cost.** A report takes one pass over the partitions. It lists them only while its node is catching up or covering.

**Tests.** `status_says_failing_before_any_read_has_if_no_owner_can_vote`, and `covers_and_caretakers_count_and_owners_that_are_catching_up_do_not`.
