---
topic: Wrong answers
summary: "footings took silence for a checkout."
---

# A cart lost its deadline, and expired lines came back

*2027-01-09. Status: fixed.*

**Found by** a model's checks of the promises, and its review of the tests.

**How it showed.** A cart got its first deadline while an owner was down, or was cleared with a context from before a renewal. Removing its older lines then dropped the deadline, and brought back later lines that had expired unread.

**Cause.** A footing guessed that a checkout had been missed. At 600 nodes some owner is always down.

**Fix.** From level 12 only a deadline from a degraded read has a footing. The others go by [signs](../flags-and-drops.md), which only a real write leaves. Stored footings are obeyed until their deadlines are replaced.

**Test.** `a_removal_after_a_first_deadline_from_an_outage_brings_no_line_back` and `a_removal_after_a_renewal_that_a_clear_missed_brings_no_line_back`, which were expected failures.
