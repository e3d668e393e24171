---
topic: Membership, catching up and repair
summary: "members are placed by a number within their data center, which takes a node's peers from 135 to 2."
---

# Mirrors by number

*2027-01-04. Status: current.*

**Decision.** Each member has a number within its data center, and its virtual nodes are drawn from that number. Members with
the same number are *mirrors*, and own the same partitions, so at 600 nodes a node shares its data with 2 peers and not 135. Numbers are
a pure function of the member list: a member that has not claimed one has the lowest that is free, and then claims it.

## The problem

Messages share a packet only if they go to the same peer. With a ring drawn from names, a node's 82 partitions had about 135 other owners,
and sending one message to a packet cost a quarter to a third of the throughput. We [first made mirrors by name](fleet.md#mirrors):
`cart-7.east` and `cart-7.west` had the same place. Few operators would know that, and neither Kubernetes nor a cloud names machines
that way. That rule was last at commit `0442714`.

## How a member gets its number

There is no leader to hand numbers out, so the rule is one that every node can apply to its own list (`ring/numbering.rs`).

1. An active member has the number that its record claims. If two claim the same, the lower name has it.
2. The other active members have the lowest free numbers, in the order of their names. We call those numbers *provisional*.
3. A member claims the number that it has, once its list agrees with a founded peer's. That changes no ring. It only
   stops the number from shifting when others come and go.

The claim belongs to the name, as the phase does. It has a counter of its own and is merged apart from the rest of the record.
So a wiped node inherits it without knowing it, and a new claim never looks like a new process. A name that leaves and joins again starts
with no claim.

**A number is free as soon as its member starts to leave**, and not only when it has left. A node that joins meanwhile then takes over exactly the
leaver's partitions and mirrors, and no other member's share changes. Nobody is ever renumbered to fill a gap, since that would move data
only to save packets. The next joiner fills it.

## What a member with no claim owns

Our first design said *nothing*: a member would enter the ring only with its claim. We modelled both rules before connecting either to the
protocol (`cargo test -p cartwheel-ring --test placement -- --nocapture`). In each round of the model, every node trades lists with one peer,
or claims if the two agree. The claims, rounds and clashes are the same under both rules. Figures are the median and range of five seeds.

| Story | Rounds | Clashes | Provisional: reassigned | Largest share | Owning nothing: reassigned | Largest share |
|---|--:|--:|--:|--:|--:|--:|
| 200 founders | 36 (34 to 41) | 0 (0 to 5) | 77,309 (62,841 to 80,796) | 3,276 (90 to 8,192) | 58,303 (52,797 to 60,500) | 16,384 |
| 200 join 200 | 32 (27 to 33) | 0 | 19,562 (19,299 to 32,242) | 41 (40 to 70) | 11,010 (10,931 to 11,225) | 81 |
| The same, half on each side of a cut that then heals | 50 (45 to 54) | 102 (100 to 104) | 23,724 (16,367 to 24,727) | 71 (54 to 81) | 13,936 (12,643 to 15,873) | 81 |
| 2 join 200, one on each side of a cut | 17 (15 to 18) | 1 | 176 (176 to 260) | 81 | 176 (176 to 262) | 81 |

Every run ended with no gap in the numbers, and with no established member renumbered.

"Reassigned" counts every change of owner that one node sees on the way, of 16,384 partitions. "Largest share" is the most partitions that
a node owns, by its own list, at the moment of its claim; a fair share is 82, or 41 after the joins.

Owning nothing does reassign less when many join at once, since provisional numbers shift while the joiners learn of each other. But those
shifts are among joiners that have not started to copy, because a node starts to catch up only at the moment when it claims. And owning nothing
has two faults that provisional numbers do not have.

- **Every early founder believes that it owns everything**, since its own claim is the first that it sees. It would start to catch up on
  16,384 partitions. With provisional numbers, only a founder that has met few others owns too much. Founding would need a rule of its own, and a way to tell when it is over.
- **A data center could be short of owners while it has enough members.** With two replicas and two members that clash, the loser would
  hold one of a write's W copies, and be neither an owner nor a leaver. [Catching up](catching-up.md) does not allow for that.

So we chose provisional numbers, which need no special case for founding, for a cluster of one node, or for a clash.

The model is slow because it spreads news to only one peer a round. The real protocol
[numbers 600 founders in 7.5 s](member-lists.md), with no clash.

## Peers

Each row is a ring of 16,384 partitions, with one replica in each of three data centers. A *copyset* is a distinct set of owners (Cidon et al., 2013).

| Members in each data center | Peers of the median node | Most | Messages that go to a node's two busiest peers | Copysets |
|---|--:|--:|--:|--:|
| 3, 3, 3 | 2 | 2 | 100% | 3 |
| 3, 2, 3 | 3 | 4 | 85% | 4 |
| 20, 20, 20 | 2 | 2 | 100% | 20 |
| 20, 19, 20 | 2 | 20 | 96% | 38 |
| **200, 200, 200** | **2** | **2** | **100%** | **200** |
| 200, 199, 200 | 2 | 68 | 99% | 273 |
| 200, 190, 210 | 5 | 137 | 93% | 1,472 |
| 200 each, all 600 exchanged in turn, each leaving first | 2 | 2 | 100% | 200 |
| The same, each successor joining first | 2 | 67 | 98% | 398 |
| 200 each, in groups of 2 | 4 | 4 | 54% | 800 |
| in groups of 4 | 8 | 8 | 30% | 3,191 |
| in groups of 10 | 20 | 20 | 15% | 11,228 |
| in groups of 200 | 135 | 176 | 3% | 16,368 |

A member with no mirror is the one with many peers: its partitions are spread over the other data center, as they would all be without mirrors.
With two or three members in a data center, every node is a peer anyway.

## Between the two ends

We also modelled groups, in which a partition's owner in another data center is any member of its mirror's group (the rows "in groups of" above).
Groups of 200 are the same as unrelated rings.

- **Packets.** Groups of 2 already halve the share of a node's messages that goes to any one peer, and packets were the reason for all this.
- **Loss.** Data is lost only if a whole copyset is. Three nodes that die together, one in each data center, are a copyset with odds of 1 in
  40,000 with mirrors, 1 in 10,000 with groups of 2, and 1 in 490 with unrelated rings. The expected loss is the same, so mirrors lose more when they do: 0.5% of the keys.
- **A dead node's load.** Its reads were answered by two of three owners, and now need both mirrors, so each mirror serves up to half as many again.
  Groups of 2 would make that a quarter. Its hints do not fall on the mirrors: 63 fallbacks in its own data center share its 81 partitions, and none takes more than 3.
- **Refilling a wiped node.** It has two sources and not 135. It takes in at most 64 MiB a second by default, which two can supply.

The one real cost of mirrors is the headroom for a dead mirror's reads. A cluster must already have that headroom on every node, to survive
the loss of a whole data center. So we chose mirrors.

## Balance and movement

The fullest of 200 members holds 1.160 times the mean, as before. Movement came out at first as 1.155 times the least possible, where names had given
1.119. That was luck: sixteen seeds for the positions' hash gave 1.061 to 1.155, with a median of 1.107.

Every cluster now has the same positions, so that luck can be chosen once. We chose by a different test, of single joins and leaves at sixteen sizes from 100
to 250 members. There the seeds gave 1.041 to 1.083. The best of them gives 1.101 in the first test.

## A gain that we had not planned

A circle now depends only on its members' numbers. So three equal data centers share one, and a claim, a restart or a replacement draws none.
