---
topic: Hangs, crashes and refusals
---

# `upgrade finish --without` a full node reported failure

*2027-01-09. Status: fixed.*

**Found by** independent testing by a model, of the operator's tools.

**How it showed.** The upgrade was finished and the full node served, but the command exited 1 and called it "out of the cluster".

**Cause.** The command's last check ignored `--without`. Its words were from before a node could follow the cluster's level without its disk.

**Fix.** An excused member that is behind is no failure, if another has the level. The error for any other says what to do.

**Cost.** None.

**Test.** `a_finish_without_a_full_member_succeeds_once_another_has_the_level`
