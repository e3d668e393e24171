---
topic: Hangs, crashes and refusals
---

# Pipelined renames were refused while one node was down

*2027-01-10. Status: fixed.*

**Found by** black-box testing by a model, of clients and connectors.

**How it showed.** With their tag's owner dead, 74 of 100 renames of different keys got `-UNAVAILABLE`, and 63 of 100 watched transactions answered nil.

**Cause.** With no home to take turns at, such commands went through one gate for their whole slot. Each kept it for 0.11 s, and the rest gave up after 3 s.

**Fix.** Gates are chosen by key. A command gives up only if no gate of its node has been entered for 3 s.

**Test.** `renames_wait_for_their_gates_however_long_the_line_is`

**Cost.** A long line for one key now waits, where it was refused.
