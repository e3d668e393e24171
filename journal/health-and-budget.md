---
topic: Reads and writes
summary: "limits for each sender added up to storms, so every retry and ping was paid for by receiver."
---

# One model of each peer's health, and one budget for asking again

*2027-01-04. Status: mostly superseded by [homes and holders](homes-and-holders.md). It replaced the pings of [failure detection](failure-detection.md) and the probe of every member in
[fixed deadlines](deadlines.md). [Refunds and a loan](bugs/a-blip-left-requests-waiting.md) were added later.*

**Decision.** A node has one model of each peer (`health/`), and every role asks it. Every message beyond the first try of a request,
whether a resend, a hedge or a ping, is paid for from one account for each peer (`budget.rs`), and nothing waives the price. A data
center that falls silent is one fact. A node's late writes share one search for nodes that can write.

This stopped the storms that never ended. The slowest reads still passed 100 ms when a data center rejoined: see [what is left](#what-is-left).

## The problem

On fifteen machines with 600 nodes, a power cut of 12 s and a data center's outage took packets to 5.4 times their steady rate. Read p99
reached 139 s, and the cluster had not recovered when the run ended. [The simulator](simulating-storms.md) reproduces that.

Each mechanism that caused it was reasonable with nine nodes, and had a limit for each *sender*:

- A node pinged up to 120 troubled peers a second. So a machine with a short queue was pinged by everyone, which kept its queue full.
- A late write probed every member every 400 ms.
- Hedges had a budget, which was waived after 200 ms. That is exactly when the cause is load.
- Every node began its handoffs at the same moment.

What overloads a machine is the sum over all senders. So the limit has to be stated for the *receiver*, and hold at any size.

## Options

| Option | Peak packets after a power cut | Why not |
|---|--:|---|
| The old code | 7.4×, and rising | |
| A cap on each of the four mechanisms | 2.6× | Four more constants, each right at one size of cluster. A cap that is low enough for 600 nodes makes nine nodes slow to fail over. |
| Gossip verdicts, as SWIM does, so that few nodes need to ping | not built | One half-connected node could talk the cluster out of a healthy one, and verdicts are a second thing to spread during a storm. |
| **One account for each peer** | **1.7×** | Chosen. |

The figures are from single simulated runs of 600 nodes at a tenth of the real load.

An account earns an eighth of a message for each request whose key that peer owns. It also earns a trickle of 50 messages a second,
divided by the number of members. Summed over the cluster, a troubled node therefore receives at most an eighth more than it would if it
were well, plus 50 messages a second. An empty account delays a request and never refuses it, because first tries are free.

Three things follow from that rule.

- **A peer is watched by those who work with it.** A node that rarely sends to a peer rarely pings it, and so is slow to learn that it is
  down. That costs one late request.
- **A silent data center is one fact.** With a slow trickle, finding 200 dead peers one at a time would take minutes. So once six have
  ignored a node and nothing has come from their data center, all count as down. The first message from any of them ends that.
- **The search is shared.** A write that has no W nodes after 1.1 s joins the node's one search, which probes 24 members, then 96, and so on.

Handoffs now start at a rate that is set for the whole cluster, and an unanswered offer is repeated less often the more members there are.

## What we guessed wrong

- **We thought that the budget alone would do.** Its first version still reached 28 times the steady packets under slow disks. The search
  was outside the budget, and every account began with savings that all nodes spent in the same second.
- **Fewer pings made slow disks look like dead nodes.** A node with a slow disk had been known to be alive only because it was pinged so
  much. A write that is late now asks after the disk once.
- **The acknowledgement of a resend looked prompt**, because it was timed from the resend. Slow peers then kept being chosen as fallbacks.

## Pings on a thin link

Three separate changes each made a different seed with over 100 nodes fail, and always in the same way: the cluster never settled. In
one, 78 nodes reached the other 39 over a link of 27 kB/s. Every peer behind it looked troubled and was pinged, the pings kept the link full,
and so every pong was dropped. The budget did not help, since its trickle of 50 messages a second a node was already too much for that link.

- **Checks of the path's MTU were outside the budget.** Each ping of 100 bytes set off 3.4 KB of padding. We began to make paths earn their
  padding, and dropped that when [the new link](link.md) replaced those checks.
- **The pause between idle pings now grows with the number of troubled peers.** Many troubled peers probably share one cause. A request that needs a
  peer still pings it at once.
- **A peer that has been given up on is also tried by stream**, ever more seldom, since a stream gets through a link that drops every datagram.

## Results

| Simulated scenario | Before | After |
|---|--:|--:|
| A machine loses power, 600 nodes | 7.4×, no recovery | 1.7× |
| Every disk is slow, 150 nodes at the real load | 55× (600 nodes) | 1.9× |
| The same at a tenth of the load, where the trickle weighs ten times as much | | 5.4× |
| A data center rejoins, 60 nodes at the real load | 14× (600 nodes) | 1.5×, but read p99 is 116 ms |

[The runs on real machines](results/fleet.md) recover now, with no wrong answer and no refusal.

## What is left

With the old link, the first seconds of a data center's outage still doubled the packets on real machines, and read p99 passed a second. The extra
packets were hedged reads (45,000 a second), pings (29,000) and writes to fallbacks. We blamed the savings in the accounts, which are all spent at once.
That was a wrong guess, or a small part of it: with the new link and fewer idle pings, and the same accounts, read p99 stayed under 90 ms through the outage.

The rejoin remains. Read p99 was 369 and 537 ms in its first ten seconds, in two runs. That is when every node links again to the returning ones and begins to hand over its hints.
[Rejoins](rejoins.md) has the cause and the cure.

## What a million seeds taught the budget

*Added on 2027-01-05.*

**Wrong guess: that one account serves all resends equally well.** After a cut healed, hundreds of stalled reads and writes shared a trickle of
a few messages a second. A new write that lost one packet then waited behind them for over 3 s, with its peer perfectly healthy (seeds 25722 and 2429).
Two changes cured that. Reads must leave a little in the account for writes, as pings already had to. And a resent write that is acknowledged
within 100 ms gets its price back, because the cause was loss and not load. Under overload nothing is that prompt, so nothing is refunded.

**Wrong guess: that a key should count as hot only after two busy seconds.** One burst made a key hot for 30 s, and a write to it then waited 2.2 s
for slow issuers (seed 13324). With the stricter test, a cart whose owners were overloaded from the start gained 60 actors. The coordinator in
that seed was itself an owner. Owners are few, so they no longer wait as other coordinators do, and the test for a hot key is as it was.
