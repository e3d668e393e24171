---
topic: Membership, catching up and repair
summary: "founding 600 nodes takes a twentieth of the gossip, and a join costs a node the same at any size."
---

# Spreading the member list

*2027-01-04. Status: current.*

**Decision.** A node compares its member list with another's at a bounded rate, however many peers differ from it. A peer that has only missed
the latest news is sent just that news. Founding 600 simulated nodes then takes 7.5 s, and peaks at 70 MB/s of gossip.

## The problem

Founding 600 empty nodes on real machines peaked at 1.5 GB/s of gossip.

A node that is not yet founded pings all of its seeds five times a second. Every pong that showed a different list started a comparison of buckets. While
600 nodes are joining, every bucket differs, so a comparison sent the whole list, about 50 KB, in each direction. With five seeds, that is
600 × 25 × 100 KB, which matches the 1.5 GB a second, and the seeds handle all of it. Every sync that met a different list started another comparison.

## What changed

1. **A pause between comparisons**, of 100 ms in a small cluster and 0.7 s at 600 nodes. It grows with the list, so the bytes a second do not.
2. **The second half of a comparison sends only what the peer lacks.** The peer has just sent all that it has in those buckets.
3. **A node remembers the hashes of its last 16 lists.** If a ping or a pong carries one of them, the node knows exactly which records the peer has missed.
   Before, a missed join cost a whole bucket each way, which is a 64th of the list and so grows with the cluster.
4. **A node no longer waits for its own list to be still** before it compares. The pause does that rule's job.

## A wrong guess, and a mechanism that we took out again

We expected the first three changes to be enough. They did cut the bytes, but founding then took 22 s. A node is founded when its list equals a founded peer's, and
being founded changes its own record, which takes its first term and [claims its number](mirrors.md). So each founder made the lists differ again for all
the others, and they got through at about a dozen a second.

We blamed the test of equality, and added a second hash to greetings, the *roster*, which covered only the listed processes and their phases. That worked. Only afterwards did we
make the fourth change. A planted bug that switched the roster off then went uncaught, which showed that the real obstacle had been the wait for a still list: in a
founding, it is never still. The roster still saved 3.5 s, of 30 allowed, which did not justify a second meaning of "the lists agree". It is in commit `50062fb`,
and is the thing to try if founding proves slow on a network that is losing packets.

The table is for 600 simulated nodes that start together, with no load. The time is until all are founded, have claimed their numbers and hold the same list. Peaks are over half a second.

| Version | Time | Peak | In all | Seeds |
|---|--:|--:|--:|--:|
| Changes 1 to 3 | 22.5 s | 66 MB/s | 163 MB | 1 |
| Changes 1 to 3, and the roster | 7.5 s | 66 MB/s | 119 MB | 1 |
| The same, passing on at most 8 records as a rumour and not 64 | 11.0 and 11.5 s | 63 and 69 MB/s | 105 and 110 MB | 2 |
| Changes 1 to 4, and the roster | 4.0 s | 74 MB/s | 134 and 135 MB | 2 |
| The same, with rumours of at most 8 | 5.5 s | 67 and 72 MB/s | 149 and 150 MB | 2 |
| **Changes 1 to 4** | **7.5 s** | **70 MB/s** | **182 MB** | 1 |

A join costs each of 30 nodes 1,064 bytes of records and buckets, and each of 300 nodes 1,001 (the mean of six joins, in
`a_join_costs_a_node_no_more_in_a_large_cluster_than_in_a_small_one`). The joiner itself must fetch the whole list.

## What is left

We have not run the new gossip on real machines, nor founded 600 simulated nodes under load to the end. Each founder must still sync with other nodes before it votes, and reads that arrive meanwhile ask many nodes in vain.
[Known defects](../docs/known-issues.md#load-and-size) has the figures.
