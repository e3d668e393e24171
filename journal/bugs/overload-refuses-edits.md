---
topic: Hangs, crashes and refusals
---

# Overload alone refused pipelined edits

*2027-01-10. Status: fixed.*

**Found by** black-box testing by a model, of clients and connectors.

**How it showed.** A hundred connections each pipelined 2,000 commands. With no fault, 13,485 to 21,489 of 400,000 were refused. The known issue of busy pipelines as a cut begins was the same.

**Cause.** A connection that had waited half a second for its share of the node had to read ahead for a close. Pipelines held all the memory, and a look with no memory refused.

**Fix.** [Doubt now only delays](../doubt-delays.md). Such a look now has memory of its own. When that runs out too, the write waits for an acknowledgement.

**Test.** `a_stall_with_no_memory_refuses_no_edit`

**Cost.** Looks may overdraw the common pool by a quarter, which is 32 MiB by default. A look with no memory costs its connection 0.2 s.
