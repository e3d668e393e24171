---
topic: Membership, catching up and repair
summary: "saturation no longer slows catching up, and moves that sat out an outage go after the hints, one data center at a time."
---

# Catching up has a clock of its own, and waiting moves wait for a lull

*2027-01-10. Status: current. It amends [waiting moves](waiting-moves.md), [the slow clock](saturated-clusters.md) and [caretakers](caretakers.md).*

**Decision.** Catching up, pulls and the pacer go by a *work clock*, which starvation slows and saturation does not. A join or a leave that has seen an absent member return waits for a [*lull*](../crates/protocol/src/gossip/lull.rs),
for at most an hour. And a read asks first the caretakers that counted in its partition's last read.

## The problem

[Fifty-four nodes collapsed at a heal](bugs/moves-collapse-a-heal.md), and never recovered under load. A joiner with no vote serves reads dearly, which saturated it, which slowed the clock by which it would have earned its vote.

## The work clock

The slow clock is for patience with peers. Paced work needs none of that: its floor is about 2% of a core. At 1/128 the floor was 4 KB/s, and the 2.2 s that a restarted node waits before it votes became five minutes.

| Option | Verdict |
|---|---|
| Give catching up its lost time back, as [the pulls of holders](holdings-that-end.md#off-the-slow-clock) get theirs | A special case for each timer, and there are a dozen |
| Real time | A node with a hundredth of a core would spend all of it on the floor |
| **A clock that only the wait for a processor slows** | Chosen. It is what nodes of small clusters have always had |

The times that repair gives to expiry and to settling stay on the slow clock, which they are compared with.

## The lull

Every 2 s the waiting member asks the owners of what it would move, and their stand-ins, which of those partitions are *restless*. One is if it has a holder, hints, an owner that lags, or an owner in another data center that is catching up.
One that is short of owners, or has a full one, never is, since it may wait for that very move. The move goes when no more than an eighth are. While others wait too, each data center waits 5 s longer than the one before, so mirrors find each other's moves and go in turn. This needs level 14. No promise rests on the answers.

| Option | Verdict |
|---|---|
| A delay in proportion to the outage | Nothing says how long the hints will take, and mirrors would still go together |
| Wait until no partition is restless | At 600 nodes some always are |
| Each owner says what share of all its partitions is restless | A leaver's successors each have a small share, though the mirror's are all affected |
| A lull for every join and leave | Growth by one node in each data center would take three times as long. Not built, though it would spare that case its degraded writes |

## Figures

Thirty nodes on eight crowded cores took 15,000 operations a second, and 1,000 to one cart through all nodes. A data center was cut off for 45 s, in which two nodes joined each data center and one left.
Three old nodes and the first three joiners shared one core. Each row is one run, and later builds have other changes too. No answer was wrong or refused.

| Build | Read p99 in each 5 s after the heal, s | Most holders asked a second | Most short writes a second, after the first 5 s |
|---|---|--:|--:|
| Before | 2.4, 22, 39, 43, 40, 36, 31, 26, 21, 16, 12, 6.8 | 6,448 | 689 |
| The work clock, and a lull that a third of the moves slipped past | 4.1, 16, 14, 9.9, 5.2, 0.5, 0.3, 0.5, 0.2, 0.3, 0.5, 0.2 | 3,853 | 400 |
| None slips past, and caretakers are remembered | 3.7, 0.9, 0.5, 1.2, 4.7, 2.8, 0.5, 0.6, 0.2, 0.1, 0.2, 0.4 | 1,107 | 54 |

In the third, moves began before the hints were handed over. Each change of the ring began that handover again, and made stand-ins hold their stowed writes again. So hints now count too, which has run only in the simulator.
The clock was not measured alone on real nodes. In the simulator a saturated joiner votes within 10 s with it, and does not without. Remembered caretakers take a read of three new owners from 14 questions to at most 5.

## Wrong guesses

- That backers stop counting when the ring changes, and so explain 22 holders for a read. Most of those were probably likely caretakers, which after an outage are holders too.
- That the moves which slipped past had not seen the outage for long enough. A joiner that replaces a leaver had named its mirror, since that moved nothing. The mirror was replaced beyond the cut, so at the heal the ring
  found nobody awaited, and moved the partitions by itself. A second run of 54 nodes had this hole, and collapsed too. A member now names others only once that moves a partition.

## What it costs

Moves that sat out an outage end later: after the hints, and then after each earlier data center's moves. A saturated node of a large cluster goes on pulling, at the floor.

## What is left

- Mirrors that join together with no outage, or just after one, still leave their partitions with no voter. Each key then has a ballot to itself and two round trips.
- A member that restarts after the heal has seen no absence, and moves at once.
- A node whose reads are slow still fills its door and its pool with them, and so delays its clients' other requests.
- Polls still look through all their holders at each reply. That did not show in the profile of the 30 nodes.
