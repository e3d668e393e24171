---
topic: Hangs, crashes and refusals
---

# Adding or retiring a data center during moves stopped reads

*2027-01-09. Status: fixed.*

**Found by** independent testing by a model, of the operator's tools.

**How it showed.** Nodes were joining two data centers. After `datacenter add`, 22 of 60 strict reads were refused until the moves ended. So it was after `datacenter remove`.

**Cause.** Every order and step ended all [caretakers](../caretakers.md), as a precaution.

**Fix.** They stay, except [in the data center that comes or goes](spares-caretaker-reads-stale.md).

A change is safe because a read hears more seats than may lack a full write. A caretaker has every full write that its seat has counted toward, since that takes a vote, and no successor votes before relieving it. Neither depends on the quorums.
The one thing that a caretaker misses is the sync by which a retirement spreads earlier writes. But that step already waits until every member that stays votes in all its partitions, and none is left then.

With one copy, a strict read needs the only owner's vote, or two. Its caretaker's now does too while a second data center fills. Every full write is on that seat.

**Cost.** None. No step waits longer than before. Having the order wait for moves was not built: with 30 changes an hour it would wait for ever.

**Tests.** `adding_a_data_center_during_moves_stops_no_reads` and `retiring_a_data_center_during_moves_stops_no_reads` read and write at each step, from one to four data centers.
