---
topic: Wrong answers
summary: "one member's message ended the silence of its whole data center."
---

# `unheard` forgot a cut

*2027-01-10. Status: fixed. Found by black-box testing of large clusters.*

**How it showed.** Of 45 nodes, all of one data center but one were cut off. 60 and 17 of 720 reads that lacked a degraded write said that fewer than two nodes were unheard.

**Cause.** Between two messages of the last node, its data center was called down as a whole. The next message ended that, and wiped the silence of every member there.

**Fix.** Once a data center has been down, each of its members counts as unheard until it is heard itself. If six come back with no member found unreachable between them, they speak for the rest, as six silent ones did. Only the count has changed, so no message is added.

| Option | Verdict |
|---|---|
| Keep each member's silence | Each would be pinged, and at 600 nodes every link would be made again in one second |
| Count each until it is heard, with no end | A node hears most members only by random gossip, so at 600 nodes the count would stay above W for many minutes after each heal |
| Steer the gossip to those members | Still minutes (reasoned) |

**What is left.** If many members come back together and others do not, those others are counted only as each is asked and stays silent, like any member that fails alone.

**Test.** `a_data_centers_members_are_unheard_until_several_in_a_row_are_back`.
