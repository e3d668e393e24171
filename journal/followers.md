---
topic: Testing
summary: "a holder tells only the members that read its partitions, so a cut of 600 nodes heals."
---

# A holder tells only the members that read its partitions

*2027-01-08. Status: current. It follows [the storms on the new data path](storms-on-the-new-path.md).*

**Decision.** In a cluster of over 25 members, each node declares a *scope*: the partitions in which it is an owner or a stand-in. A member that reads none of them says so, and is no longer told of the node's holdings.
Before a member first reads a partition, it calls the nine nodes that have it in scope. So an announcement goes where requests already go. `serve/peers/following.rs` has the rule.

## The problem

A read must find a degraded write on any node in its reach. So each holder told every member, or found it silent. In a cut, 200 holders told 599 members each, and then probed 400 of them for as long as it lasted.
That filled the links, and the simulated cut of 600 nodes never healed. Rationing the probes only put off silence, to 9 s.

## Options

Only the last was built.

- **Silence as one fact for a data center.** It misses a write when one link across the cut still works. And the 200 holders would still tell each other, which takes 0.7 s of each machine's link for each round.
- **Telling only the owners, whose votes name the holders.** That is what marks did. It is enough only while two owners can be told, which a cut rules out.
- **Readers declare their partitions to every member.** It needs no scopes. But each of the 600 entries of a new hot cart would first have to tell 599 members.
- **Reading only through the home.** The entry may reach a holder that the home cannot.
- **Scopes worked out from the ring, and not declared.** A reader and a holder with different rings would each rely on the other.
- **Declared scopes, and a member is excused only by its own word.** Chosen. Every silence is still found at first hand.

## A first read

It waits for the nine, and one of 600 is always down. Waiting for that one's silence would cost 1.6 s whenever a client goes round a dead node.
But a write that only followers hear of lies on two of the nine, so the read may do without one, if the other eight have just answered and none holds anything. That was [wrong, and is gone](bugs/reads-pass-over-a-holder.md).
For that reason a write to one node, or with a copy beyond the nine, is told to every member. A spare third copy no longer goes beyond them.

We reasoned this through, and did not extend the model, which has one partition. `traps/followers.rs` has a story for each rule.
One corner is open by that reasoning: the second holder has only just gained the partition, is cut off from a first reader that has not heard of that, and the first holder is slow.

## What else the storms showed

`storm --trace` prints what all nodes did in each second. Each of these was found with it.

- **All forty nodes of a machine had the same two stand-ins**, the first nodes of the next two machines. Each now has the node in its own place there.
- **A request for dots that was put off after a pause was never numbered.** It waited for a disk read that it had not asked for. A limping home had 1,200 of them.
- **All pulls began in the second of the heal.** They are now spread over four.
- **A hot cart's writes left owners that all limped**, and made holders that every read then asked. They now stay.
- **600 entries probed a stalled owner ten times a second each.** A node that shares no partition with a peer now slows to two.
- **One full link made its nodes sweep all members, which filled the other links.** A sweep now takes 2 ms of silence for each member beyond a hundred.

## Figures

Single simulated runs with seed 0 and quorum reads. Packets are a multiple of the steady rate. Each row adds to the one before.

| A cut of 150 nodes | Packets as it begins | At the heal | Read p99 at the heal |
|---|--:|--:|--:|
| Before | 2.58 | 4.43 | 562 ms |
| Followers, and stand-ins spread | 1.83 | 2.00 | 219 ms |
| No pings while the link seems full | 1.76 | 1.67 | 156 ms |
| Pulls spread, and fewer pings to peers that lag | 1.77 | 1.54 | 59 ms |

At 600 nodes the cut began with 4.4x and a read p99 of 4.5 s, and was stopped before its heal. It now begins with 1.72x and 43 ms, heals with 1.52x and 58 ms, and comes to rest. A sixth of the reads in the heal's first second need a second round, and sending that to the nearer owner too made it 50 ms.
The cut of 210 nodes with local reads went from 2.27x and 761 ms to 1.30x and 51 ms.

| A hot cart's owners limp, 120 nodes | Packets | Unanswered |
|---|--:|--:|
| Before | 5.6, and rising | 9,961 |
| Followers | 6.2, and rising | 7,483 when stopped |
| Writes stay with the owners | 1.64 | 9,190 |
| Requests are numbered after a pause | 1.36 | 0 |

At 600 nodes its second second had 651,000 packets after those changes, 725,000 with slower probes, 270,000 with more evidence for a sweep, and 112,000 once entries knew beforehand that the cart was hot. The steady rate is 66,000.

## What failed

- **Following the partitions that a node only stands in for.** That made 14 followers in place of 8, and took the heal from 2.00x to 2.45x.
- **A fixed 150 ms of silence before a sweep.** 413 nodes still swept at 600, and at 123 nodes it made writes late.
- **Not ageing a hot write at all while the owners answer.** One whose offers were lost then never left them.
- **A founder that waits longer for its list, and announces nothing meanwhile.** 240 founders under load still ran away, at 15x. Reads there ask some fifteen holders each, left by writes under rings that differed.

## What it costs

- A member's first read of a partition takes a further round trip. It waits up to 1.7 s if two of the nine are newly out of reach, as in a cut.
- Where every node reads every partition, as behind a plain load balancer, all follow all, and a cut costs what it did.
- A write that must go beyond the usual five nodes is up to 1 s later at 600 members.

## What is left

- At 600 nodes a limping hot cart still reaches 2.2x to 2.8x in its first 5 s, and 7.3x in the next. An owner is awake for 200 ms of each second, and by our estimate needs 150 of them for the packets that 600 entries have sent.
- Reads that waited through the last stall are answered up to a second later, which also fails the storm of 120.
- A large founding under load.

## A first read missed a write

Seed 400000000153 found it, at a draft of [later work](reads-through-an-outage.md). A first read need not wait for one of those that it calls, since a short write lies on two.
But the other was cut off from the reader, which had no scope of its that named the partition, and so did not count it. A read now counts the owners and stand-ins of its own ring too.
A reader whose ring differs from the writer's could still be misled in this way. We have no run that shows it. Waiting for all would cure that, and cost first reads 1.7 s whenever one of nine nodes has just died.

A first read has since been made to wait for all. Trying to show that miss found [another](bugs/reads-miss-a-joiner.md).
