---
topic: Hangs, crashes and refusals
---

# `can-stop` keeps refusing a full node after a removal

*2027-01-09. Status: open.*

**Found by** independent testing by a model, of fixes to the operator's tools.

**How it showed.** A node took 60 writes at `w=1` in a cut, and its disk filled. After the heal it was given `remove` for a name that had never been a member. `can-stop --wait` then said for over 45 s that the writes had yet to reach the other owners, which had all 60. Without the `remove` it said yes.

**Cause.** Not known.

**Fix.** None. Two simulator stories, with the removal of a real member and with a restart before that, did not show it. Nor did twelve later variants on real nodes, with three or six owners, and real or injected cuts. The script that first showed it is lost.

**Cost.** None.

**Test.** None.
