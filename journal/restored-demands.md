---
topic: Testing
summary: "as expected failures."
---

# Old demands stand beside the looser bounds

*2027-01-09. Status: current.*

**The problem.** A review by a model found tests whose limits were raised when requests moved to the channel and to homes. Nothing showed the old aims any more.

**Decision.** Each such story takes its limit as an argument. It runs with today's bound, so that it cannot get worse unseen, and with the old one as an expected failure. Meeting those is speed work, which was not done.

| Story | Old demand | Today's bound |
|---|---|---|
| A write through a node whose reads hang | 60 ms | 78 ms |
| A write beside an owner whose reads hang | 40 ms | 65 ms |
| Reads when all disks are slow | Under three questions each | Three |
| Homes that give no dots | 0.8 s | 1.5 s |
| An add on a reverted node with a slow witness | 0.7 s | 2 s |
| A write beside a dead holder of a lease | 0.7 s | 1.12 s |
| The first read beside two dead owners | 1 s | 1.8 s |
| A plain read behind a full link | It waits | It may be degraded |
| 40 bytes for a deleted cart | Once settled | A minute later |
| A rejoin's bytes, over what changed | 3 times | 5 times. It had none |
| A write to three owners as a late witness speaks | Saved | Saved, and degraded |
| A node that is reverted with its witness | No dot is stored twice | None on another node, before the heal |
| A removal that needs a node which has just started | In 2 s. It takes 2.17 | It begins 2 s later |
| A backup beside a slow node | It has every copy | It is taken again. Each attempt must now name just the absent and the late |
| A write beyond a delete that saw nothing | It is spared | It expires, since such a delete stores nothing |
| A line from a side that never saw its cart | It expires, unless a delete was in time | It stays, for the same reason |

The story of replaced owners at a heal runs 200 seeds again, where it ran ten. A lone reverted node again has 0.5 s to save a write, and a spare copy 1 s to be made.

A node that is cut off refuses its first write in time with no read before it, under each of 81 seeds.
`repair` must again report mended rows: its test lifts the link's cap only once the command is at work, with minutes of rows left.
The count of walks passed with none, since pulls come first. A new story orders a repair and counts its comparisons, and so catches `repairs-do-not-take-turns`.

**Not restored.** The probes to a data center that is cut off, and a story that counts repeats only after 30 s.
The exhaustive models of twins and chains, and the unit tests of the old verdict on a write: the code that they ran is gone, and only stories and planted bugs cover its successors.
One seed for each planted bug: 533 of 543 are caught under their story's own seed, and the other ten within three shifts. Any change of timing draws again which ten.
