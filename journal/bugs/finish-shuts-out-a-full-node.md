---
topic: Hangs, crashes and refusals
summary: "nobody asked whether it could write."
---

# `upgrade finish` shut out a node whose disk was full

*2027-01-09. Status: fixed.*

**Found by** independent testing by a model, of the operator's tools.

**How it showed.** Another program had filled one volume. The node served reads until `upgrade finish`, which raised the others and only then failed.

**Cause.** The check beforehand did not ask whether each member could note the level.

**Fix.** Members say so, and `finish` changes nothing unless such a member is named in `--without`.

**Cost.** A full disk delays `finish`, even if it has room for the note.

**Test.** `a_member_whose_disk_is_full_is_not_shut_out_unasked`. It tests the decision; the tester's case was rerun on real nodes.
