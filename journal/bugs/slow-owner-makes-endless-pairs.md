---
topic: Hangs, crashes and refusals
---

# An owner behind a very slow link kept a cluster from settling

*2027-01-09. Status: fixed.*

**Found by** random search in the simulator.

**How it showed.** With 27 members and a lasting round trip of 2.8 s to one data center, a hint was still held after an hour.

**Cause.** Each owner there seemed to fall silent and come back. The other two became a [pair](../pairs.md) each time, and a node with a promise takes no part in releasing rows.

**Fix.** An owner whose last reply took long enough to pass for silence counts as away only a minute after that reply. If it really dies, its pairs form that much later.

**Test.** `an_owner_that_is_only_very_slow_makes_no_pairs_without_end`
