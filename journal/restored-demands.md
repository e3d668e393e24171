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

The story of replaced owners at a heal runs 200 seeds again, where it ran ten. A lone reverted node again has 0.5 s to save a write, and a spare copy 1 s to be made.

**Not restored.** Backups that are taken again when a node is late. `rows_mended`, which pulls may leave at zero. The probes to a data center that is cut off. The count of walks, which passes with none. Two stories that step round a late answer, two about reverts that accept a degraded write or a later collision, and one that counts repeats only after 30 s. The deleted exhaustive models of twins and chains.
