---
topic: The network
summary: "a pull has a goal and a holder gets its backer again, but a saturated cluster still falls behind at a heal."
---

# A pull has a goal, and a holder gets its backer again

*2027-01-09. Status: current. It follows [faults that made work](faults-that-made-work.md) and [pulls](pulls.md).*

**Decision.** A pull that is behind ends at the head that its source's log had then, and fetches each row once on the way. Writes earn the credit for reading the log. An owner that has pulled a holder's writes becomes its backer.
**A cluster that is saturated before a cut still falls behind at the heal.**

## The problem

Six one-core nodes ran the holiday workload through cuts of 20 to 40 s, with each second's counters. The machine was busy, so trust the counts. Two things outlasted the heal.

**The pull never ended.** At 11,000 operations a second a node, the returning nodes listed 10,000 keys a second, about as many as were being logged. They fetched 240 rows a second, of which 2 had news.
Busy rows are on every page and always differ, and fetching them again took most of the floor. No hint had been released 35 s after the heal.

**One write made every read dear.** A holder loses its backer when a write comes from another home, or from a home that is late with its own copy. That lasted until the rejoin was over, for all 8,192 of its partitions.
In one run the hottest node then asked 2,000 to 5,700 holders a second, and merged their hints. Its reads fell from 9,700 a second to 4,200. With 45 nodes and a hot cart, two short writes had the entries ask 2,800 holders a second from then on.

## Options

| Change | Its gain alone |
|---|---|
| A pull asks for the head once it is a page behind, and ends there | In the simulator, a pull that is slower than the writes ends, where it did not in a minute. With the next, six real nodes near saturation began to release hints 16 to 24 s after the heal |
| Each byte that a node logs earns two of credit for each other owner, which only listing may spend | With a floor of 24 KiB/s and 1,000 writes a second, a rejoin ends within 35 s and the pulls then catch up. Without it, its story fails |
| A backer is named again after 2 s without a write that it lacked | A read in its story asks no holder. A later run of six nodes asked none at the hottest node, but runs before it had often asked none either |
| A home that is late at storing still backs a write, unless its own copy then has to wait | Not measured |

Not built:

- **A floor that follows all writes.** It would triple the fetching at the very moment when the hottest node has least to spare.
- **Listing a row only at its last change.** A cursor would then no longer mean that the puller has all before it, and a source on an old disk could hide a write.
- **An episode of its own for each stray write.** One stall makes hundreds, and each must be announced.

## On a machine that ran nothing else

Nine nodes took 11,667 operations a second each through a cut of 60 s, in alternate runs. Nothing was wrong, refused or unanswered.

| | Read p99 before the cut, s | Worst, s | In the last 10 s, which end 39 s after the heal |
|---|---|---|---|
| `4bbe52b0` | 0.14 to 1.9 | 31.2, 4.3, 7.9 | 17.8, 1.1, 1.1 |
| `a49f591a` | 0.35 to 1.1 | 20.7, 18.9, 31.3 | 9.9, 12.7, 18.2 |

**That shows no gain, and the new build may be worse.** Both were saturated before the fault, and the second has other changes too. Lower rates were not run there.

On the busy machine, six nodes were offered more than they could serve, through a cut of 12 s. They served 81,000 operations a second before it and 84,000 in the rejoin. The hottest had released its hints within 18 s.
In another such pair of runs, read p99 reached 24 s with the new build and 10 s with the old, but the new one was a quarter slower before the cut too.

## It was no worse

The table above suggested a regression, so we measured goodput, which a slightly saturated run's p99 only magnifies. Six one-core nodes were offered 130,000 operations a second through a cut of 10 s, in three alternate pairs on a busy machine.

| Thousands served a second | Before | In the cut | The heal's first 4 s | The next 10 s | The worst node, in those 4 s |
|---|---|---|---|---|---|
| 0.3.0 | 110, 110, 121 | 124, 98, 132 | 78, 58, 108 | 89, 89, 123 | 7.7, 4.1, 12.8 |
| `bb532c56` | 123, 128, 126 | 105, 138, 134 | 71, 90, 109 | 99, 112, 116 | 7.1, 7.8, 16.2 |

So nothing was reverted. At 72,000 a second the new build listed up to 100,000 keys a second and had released its hints 14 s after the heal. 0.3.0 listed 70,000, and still had 83% of them after 20 s.
Both lose up to half of the hottest node's goodput at a heal. That is a debt and no loop: each cart that the two sides wrote is merged, shared, mended and fetched once.

Our first runs were worthless. Compilers at idle priority took half of each node's core, because the kernel shares time among sessions before it looks at priorities. `/proc/PID/schedstat` showed it.

## Wrong guesses

- That the floor was too low for listing. It was spent on rows that had no news.
- That reads are dear for as long as there are holders. A holder with a backer costs nothing.

## What is left

For its first seconds a heal makes most reads merge two copies, share them and mend a third. A saturated node has no time for that, and its own clients wait, since it does its peers' work first.
The simulator's `a_busy_cluster_keeps_up_when_a_data_center_rejoins` still fails. Its nodes have no door and batch nothing, so the first seconds take them into the loop of [an overload](overloads-that-end.md).

## Tests that changed

`commands_take_turns_in_a_cut_off_data_center_whose_owner_has_been_away` needs holders with no backer, so that adds read their lines. It now holds pulls back.
