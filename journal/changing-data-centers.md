---
topic: The network
---

# Data centers come and go in steps

*2027-01-08. Status: current.*

**Decision.** An order to add or retire a data center is a signed record in the member list, and N, R and W follow from that list. A change has three steps.
Any member announces the next, once those that have not taken up the last are too few to make a quorum.

## The problem

The data centers were part of the cluster's identity, so moving a site meant an export and a new cluster.
Simply changing the owners is not safe. With R = W = 2, a write on two of four owners and a read of the other two miss each other. That is so even for the instant in which two owners have heard that the fourth is gone, and two have not.

## The steps

What matters is how many owners **may lack** a full write. A read must hear more voters than that.

| From three to four, and back | Owners | A read hears | May lack a write | The next step also waits for |
|---|---|---|---|---|
| Ordered | 3 | 2 | 1 | Enough nodes to join |
| Filling | 4 | 2 | 1 | All of them to vote |
| Counted | 4 | the new R, 2 | as before, 1 | |
| Done, and retirement ordered | 4 | 2 | the new N − W, 1 | |
| Retiring, in two steps | 4 | 3 | the final N − W, 1 | The other owners to sync, if R or N − W is to fall |
| Done | 3 | 2 | 1 | |

Both numbers are hashed into the digest of a partition's owners, so voters count together only if they agree on them. The hash is zero for the founding numbers. A cluster that never changes sends the same bytes as before, but for one bit in a write that asks for fewer than W nodes.

While a data center fills, W stays as it was, and a write needs one more disk. The new owner's counts before it votes. So one node may be down, as before, and writes are still full.

- **Pairs** need three owners, so they end as the fourth comes. A promise outlasts that, as it does any change of owners.
- **Leases** end with the digest. A member is ready for a step only two seconds after the last, by when its old ones have run out.
- **Holders** are asked whatever the quorums are. The sweep leaves out up to W − 1 absent members, so W rises only when no ready member has old hints.
- **Waiting joins** change who has a seat, and not how many there are.

## Options

| | Why not |
|---|---|
| Keep N at three, and let a new data center take over a retiring one's seats | It cannot grow from one to three |
| Raise R while filling, not the disks | The new owner has no vote for hours. With any one node down, reads would fail |
| Count a new owner only once it votes | With one node down, its keys' writes would be degraded for hours, and from one data center to two, all would |
| Give a new data center partitions at once | Its first node would own them all: 10 TB, and 2M writes a second |
| Edit the cluster file | Nothing would say when enough nodes have it |
| A list of its own, beside the members | It would need its own digest, gossip, storage and backup. As a record it needs no new format |
| Have the command take the steps | Filling takes hours. The command does sign the leaves, since no node can |

## The model

`crates/ring/src/datacenters/model.rs` tries every order in which one partition's owners hear of the steps, with one write and any read, and the real rule for the next step.
It has leases and a pair. It finds no miss in 100,806 states: between 1 and 5 data centers, and with 2 and 3 copies in each of two. Without the extra disks, the extra votes, the wait, the syncs or the hash, it finds one.
It has one change at a time, and no holders, joins or lost disks. Stories cover the first two, with crashes and cuts.

## Wrong guesses

- That it is enough for the owners to agree. An entry names W, and may be the one member that has slept through a change. So the home raises it.
- That a read may look R up when it ends. If R has fallen meanwhile, its two old votes would do. It now keeps its R, and begins again after a step.
- That an empty or filling data center is harmless. In the panel that tells a node whether it is cut off, its one dead node would have weighed as much as a whole data center.
- The simulator held every write to the founding W. It then called a lone node's refusal a fault, after W had risen to two. Each write is now held to its entry's W.

## The attack

- **A lone node goes by the W that it knows.** A disk from before the growth is just that of a cluster with one copy, whose nodes rightly save alone. An empty one could refuse writes until it has met a seed, but then a new cluster of one copy would not take writes at once. So this stays open.
- **`can-stop` let the only owner go** while a second data center was filled, because a spare voted and R was 1. A spare makes no quorum alone, so 4 strict reads in 12 then failed. It now asks for two voters, or the only owner.
- The runbook said that a retiring data center's dead nodes hold nothing up. They count as one, so from four, with one more node down, the order waits. That is right: the two could make a quorum.
- With disks put back in mid-change, 42 simulated runs of 45 passed. In the rest, degraded reads lacked writes. The checker knows only the founding N, so it took W = 3 of four owners for all of them.

## Two sides that retire each other

*2027-01-09.* A retiring data center need not be ready, so that a dead one can be retired. With two data centers in a split, each side could therefore retire the other, and both then had one copy and quorums of one.

A retirement now takes a step only if over half of all members are ready, those of the retiring data center included. Two sides cannot both have that. Both orders are still taken, and after the heal one is carried out and the other lapses.
Refusing the order instead would not do, since the split may begin just after it.

The cost is that a dead data center with half the members or more must have its nodes removed first. That is the operator's word that they are dead, and not just cut off.
`a_data_center_that_is_down_can_be_retired` now removes them where there are two. The expected failure, now in `retiring_in_a_split.rs`, had begun by demanding that one side save a write alone, which was the bug itself. It now demands that neither side makes a quorum.
