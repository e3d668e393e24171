---
topic: Hangs, crashes and refusals
---

# Adding nodes never relieved full disks

*2027-01-09. Status: fixed.*

**Found by** independent testing by a model, of storage.

**How it showed.** Beside two or three full mirrors, joiners stayed without a row.

**Cause.** A full member counted as away, and a join [waits](../waiting-moves.md) for owners that are away.

**Fix.** A member is away only if it is silent or has no disk. A full one votes and answers syncs, which is all that a joiner needs. It makes no [pair](../pairs.md) either, since a pair lets no row go.

**Test.** `joiners_relieve_mirrors_that_are_full`
