---
topic: Membership, catching up and repair
summary: "consistent hashing with bounded loads keeps the fullest node within 1.16 times the mean."
---

# Placing partitions on nodes

*2027-01-04. Status: current.*

**Decision.** Placement is consistent hashing with bounded loads. Partitions are spaced evenly around each data center's
ring, and no node may own more than 1.15 times its fair share. At 200 nodes, the fullest node holds 1.16 times the mean,
and a join or leave moves 1.10 times the least possible data.

## The problem

The fullest node decides how many machines a cluster needs, and every partition that moves needlessly sends 600 MB. The
targets, at 200 nodes a data center, are that the fullest node holds at most 1.21 times the mean, and that a change
moves at most 1.2 times the least possible. Placement must be a pure function of the member list, or concurrent joins
would need a leader.

## The first version, and our wrong guess

[The starting design](starting-design.md#4-the-starting-design) gave each member 256 virtual nodes, hashed each partition
onto the ring, and capped a node's share at 1.2. Its model gave 1.21 for the fullest node and 1.12 for movement.

We had thought only about large clusters. Hashing the partitions scatters neighbouring Redis slots over different nodes.
With three nodes in a data center, the reply to `CLUSTER SLOTS` would have had about 11,000 ranges, or some 900 KB, and
[stock clients](stock-clients.md) fetch it again after every failure. At 200 nodes nothing can be done about that, but
in a small cluster it is needless.

## Even spacing

Partitions are now evenly spaced around the ring, so neighbouring slots usually share a node. They are assigned in a
scattered order, because in plain order the members near the end would do all the overflowing. Even spacing also removes
one of the two sources of imbalance, which made a tighter cap affordable.

The table is for sixty joins and leaves, with 200 members and 16,384 partitions
(`cargo test -p cartwheel-ring -- --nocapture`, with `CAP_PERCENT` changed).

| Cap | Fullest node, over the mean | Partitions moved, over the least possible |
|---|--:|--:|
| none | 1.313 | 1.000 |
| 1.20 | 1.208 | 1.047 |
| **1.15** | **1.160** | **1.119** |
| 1.12 | 1.129 | 1.130 |
| 1.10 | 1.111 | 1.350 |

We chose 1.15. A cap of 1.12 looks better still, but it is one step from the point where movement jumps, and where that
point lies depends on the nodes' names.

That table was made while a member's virtual nodes were drawn from its name. They are now drawn from
[its number](mirrors.md#balance-and-movement), and the same test gives 1.160 and 1.101 at a cap of 1.15.

## What it costs

With a cap, one member's arrival can move a partition between two other members. That is the extra 10%. It is also why
[catching up](catching-up.md) cannot assume that a partition's previous owner is simply the next node on the ring.
