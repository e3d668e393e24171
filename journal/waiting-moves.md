---
topic: The network
---

# A join or a leave waits for absent owners

*2027-01-08. Status: current.*

**Decision.** A member that joins or leaves names in its record the absent members that it [awaits](../crates/ring/src/awaits.rs). The ring places their partitions as if it had not yet joined or left,
so the previous owner goes on voting. All other partitions move at once.

## The problem

A predecessor stopped voting as soon as the ring changed, and its successor could not begin until it had heard both other owners. In an outage that left one voter for every partition that moved, until the outage ended.

## Options

| Option | Verdict |
|---|---|
| Let the joiner vote by a [cover](pairs.md) | Wrong. The absent owner has never had the new ring, so it could vote under the old one beside an old disk |
| Hold up the whole move while any fellow owner is away | At 600 nodes one is always down, and a joiner has some 140 fellow owners. About a quarter of all joins would wait for one partition |
| List the waiting partitions in the record | Kilobytes in every ping of a small cluster's |
| **Name up to eight absent members, or else wait with everything** | Chosen. The ring stays a function of the member list, and the merge of two records is the members that both name |
| Copy each partition first, and take it when it is seconds behind | Not built. A node would keep and pull rows that it does not own, beside hints that it must drop |

Copying first would keep three voters through a long move, in case an outage begins in it. Instead the other two owners become a pair when a move has lasted 5 s. If either then goes, the other answers alone and the joiner votes by it.

## Who decides

A joiner first awaits anybody, and then probes the owners of what it would take. So it needs nobody to have noticed the outage. A node on an empty disk says the same, and the merge with its old record undoes that.
A founder must not wait, or the ring would change with each one. So in a cluster's first hour a node with no founding note is undecided, and a member that knows of absentees makes it wait.

For a leave, the node that takes the order names those that it finds away. A leave in the first 2 s of an outage therefore does not wait, and nor does a removal.

## Wrong guesses

That a member could tell what it holds up by comparing the present ring with the final one. When a joiner replaces a leaver those differ little, but the ring with only one of them applied shuffles other members' partitions. Each step is now tried on its own ring.

## Tests that changed

Stories that call `Cluster::join` get a joiner that waits for nobody, as before. Many set up a new owner beside a dead one, which can still happen. Two thirds of the random seeds have joiners that wait.
