---
topic: Wrong answers
---

# Two leaves at once can leave fewer than W members

*2027-01-09. Status: open.*

**Found by** independent testing by a model, of the core.

**How it showed.** Two nodes of three were each told to leave, at the same moment. Both orders were taken. Neither leave ended, and Redis reads failed until a node joined. One after the other, the second is refused. No write was lost.

**Cause.** Each node checks an order against its own list of members, and neither had heard of the other's.

**Fix.** None was tried. Orders must work in a split, so they cannot wait for agreement. The ring would have to keep enough leavers as owners.

**Cost.** None.

**Test.** `two_leaves_at_once_of_three_nodes_stop_no_reads` is expected to fail.
