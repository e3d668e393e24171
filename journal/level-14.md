---
topic: Clients and operators
summary: "upgrades roll from 0.4.0, and the random search now runs at the level that an unfinished upgrade has."
---

# Level 14, and searching unfinished upgrades

*2027-01-10. Status: current.*

**Decision.** This release's new messages and stored forms share level 14 and disk format 9. A build begins at level 13, which is release 0.4.0's. Any seed of the random search can be run at that level.

## The problem

In release 0.4.0 a retried add counts twice until `upgrade finish`, where 0.3.0 counts it once. A fix had been gated by level, and what it replaced had been deleted at both levels. No search ran at the old level, so only black-box testing of upgrades found it.

## Options

| For the search | Verdict |
|---|---|
| Each seed draws its level | Half of the existing seeds would stop testing the newest level |
| An offset that moves any seed to the old level | Chosen. A failing seed can be replayed at both levels. Half of such runs finish the upgrade among their faults. CI runs 500, of four kinds |

The simulator raises every node's level at once, and has no old build. `scripts/upgrade` still has to try real ones.

## What is left

A node of this build that meets an unfinished upgrade from 0.3.0 finishes it, since its first message has level 13. It should refuse to join, and leave its disk as it is.

| Way to refuse | Why it is not built yet |
|---|---|
| Take no link to a peer that is at level 12 | A node of 0.4.0 on an empty disk is at level 12 too, until it finds its cluster. It would be shut out once its seeds were upgraded |
| The same, only on a disk that this build has relabelled from format 7 | The relabelling has by then made going back impossible, and a restart forgets it |
| Ask the seeds before the disk is opened | Right, but it needs a handshake before there is a node |

The branches that make level 12's forms are dead in a real node, and are still in the code.
