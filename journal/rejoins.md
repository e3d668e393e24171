---
topic: Reads and writes
summary: "pinging a data center that was cut off broke every link to it, so it is now left alone."
---

# A data center that is cut off is left alone

*2027-01-05. Status: current.*

**Decision.** Once a node has found a whole data center silent, it sends there only its usual gossip and what a client's request is waiting for.
It does not ping the members one by one, and begins no handoff to them. When the data center is back, an owner that had ignored many requests
stays down until it has replied itself. The pacer did not have to change.

## The problem

With 600 nodes on fifteen machines, read p99 was 369 and 537 ms in the ten seconds in which a data center rejoined after a minute's outage.
A probe beside the nodes saw round trips of 221 ms within one site, so something was filling the machines' network.

We ran the same outage again, and this time counted handshakes and TCP connections. The burst lasted one second. In it the machines opened
**30,000 TCP connections**, against 300 in a steady second, and their TCP segments doubled. Rows were a small part of it: repair and handoff
together sent 6 MB of them a second, where the cluster usually sends 40 MB.

The burst had been prepared during the outage.

- **Pings broke the links.** Every peer that had ignored one ping counted as troubled, and each node pinged 20 troubled peers a second. A
  [link](link.md) on which several messages go unanswered is reset. The cluster reset 4,000 to 6,000 links a second throughout the outage.
- **Handoffs began towards the missing data center.** A handoff that has waited for 9 s may begin if its owners are "only slow", and an
  owner that has never been asked anything counted as only slow. Those handoffs stalled, and all went on together at the rejoin. Each needed a link and a second connection.
- **The first message from the data center made all its members healthy.** So reads were sent to owners whose links had yet to be made
  again, and a node that has been dialling in vain pauses for up to 500 ms between attempts.

## What changed

1. The members of a data center that is cut off get no pings because they are troubled. The ordinary gossip ping, which goes to one random member every
   300 ms, finds out when the data center is back. Each node therefore finds out at a random moment, on average after half a second, which spreads the rejoin at no cost.
2. No handoff begins to a data center that has been silent for 350 ms.
3. A peer with 16 or more unanswered requests stays down at the rejoin, until it answers a ping. Those are a node's [mirrors](mirrors.md) and the owners of hot carts.
4. A node whose requests to a data center have gone unanswered for 350 ms pings one more member there at each beat, until it has asked the six that it takes to call
   the data center cut off. Before, an idle node relied on its random pings, and could take over ten seconds.

## Results

These are single runs of 600 nodes, at 90,000 operations a second. [The results](results/fleet.md#600-nodes-at-a-rejoin) have the details.

| At the rejoin | Before | Changes 1 to 3 | Also change 4, and the fix below |
|---|--:|--:|--:|
| TCP connections opened in the worst second | 30,200 | 3,100 | 2,900 |
| Handshakes a second, over the first 5 s | 9,000 | 1,100 | 1,100 |
| Packets against steady, in the worst 5 s | 1.49× | 1.69× | 1.16× |
| Read p99 in the worst data center | 231 ms | not recorded | 40 ms |

In the real runs, change 2 took effect only after 2.5 s of silence. The simulator then showed the handoffs of those first seconds, and we shortened it.
`scripts/simulate storm datacenter-cut`, with one seed and quorum reads:

| | Packets at the rejoin, before and after | Read p99 at the rejoin | Read p99 as the outage begins |
|---|--:|--:|--:|
| 600 nodes, a tenth of the real load | 4.29×, 2.00× | 221, 33 ms | 211, **198 ms** |
| 210 nodes, 30% of the real load | 2.32×, 1.39× | 89, 21 ms | 64, 84 ms |

The second is in `scripts/test`. The first still fails as the outage begins, because a node with so few requests takes 350 ms to call its mirror down.

## What failed, and wrong guesses

- **Links that survived the outage made every datagram go twice.** The pings that were lost on them showed as gaps once they were used again. The transport took that
  for a lossy network, and sent second copies: 140,000 more packets a second, for as long as the run lasted. The simulator does not model second copies, so only the real run showed it.
  A gap now counts as loss only if the link's previous datagram came within 2 s.
- **We expected to need a slow start in the pacer.** The paced work was never the trouble. Handoffs run at their full pace from the first second of the rejoin, and add a tenth to the packets.
- **We tried gossip that goes round the members in turn**, as SWIM's does, in place of change 4. It changes the order of messages in every small cluster, and four
  stories in the simulator no longer passed. We did not look into why, and kept the change that affects only data centers of six or more.
- **We did not merge the limits on background work into one.** A census asks 128 members a second, so that 600 nodes can be founded in 30 s. Hints begin at
  under 3 partitions a second on each node, because all 600 nodes have some at once. One rate cannot serve both.
