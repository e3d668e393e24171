---
topic: Hangs, crashes and refusals
---

# A pause refused the merges of an open connection

*2027-01-10. Status: fixed.*

**Found by** a model that read the code for the design behind other bugs.

**How it showed.** After a pause of 0.8 s, 17 to 22 of 320 merges got `-UNAVAILABLE`, with every node in reach.

**Cause.** A merge waited to hear from its client after one read, and asked whether it had after the next. A reworked edit, a rename, a watched transaction and an overtaken checkout had the same gap.

**Fix.** [Doubt now only delays](../doubt-delays.md). One call waits and checks, and the bare checks are private.

**Test.** `a_pause_refuses_no_merge_on_an_open_connection`

**Cost.** None.
