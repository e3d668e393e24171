---
topic: Clients and operators
summary: "a rejected node is not ready, hints are not a warning, and the charts open with their past."
---

# An honest view of a large cluster

*2027-01-04. Status: current.*

**Decision.** A node is not ready while it reaches no member on another machine although a peer's port is open. Hints are normal, and no longer colour a node
or the cluster. Each node keeps half an hour of its own load, which the dashboard gathers once when it opens.

## Readiness

A node whose cluster file had been edited was refused by every peer and still answered 200 at `/health/ready`, so a load balancer sent
it writes that it had to refuse. Peers refuse in silence, on purpose, so that the port tells a stranger nothing.

| Option | Why, or why not |
|---|---|
| Not ready until it reaches W nodes | The first node of a new cluster would never be ready, and whatever starts nodes one at a time would wait for ever. |
| Peers answer a wrong handshake with a reason | A node with the wrong keys cannot check such an answer, so anyone could forge it and take a node out of service. |
| Count the handshakes that this node refuses | A new node is never dialled, so it has none to count. |
| **Try the peers' TCP ports** | An open port and no handshake for eight seconds is not a dead peer. It needs nothing from the transport. |

The node cannot tell a refusal from a firewall that passes TCP and drops UDP, or from every peer being paused. In all three it can save
no write at W=2, so the answer names all three.

**What we missed at first.** The rule said "no member", and its test had one node on each machine. Following the runbook with the package showed a machine of two nodes
with a wrong secret, and both were ready, because they reached each other. Members on the node's own machine no longer count, and `cartwheel status` now gives the reason too.

## Hints

In a cluster of 63, one dead node turned 48 others amber over 119 hints. At 600 nodes some hint is always in flight, so the colour would
never change, and the one node that was down was hard to find among them. A node that holds hints is doing its job. Hints that do not
drain still raise `CartwheelNotSettling`, and `status --wait` still waits for them.

## History

The charts began empty, so an operator who was paged saw nothing of what had caused it. Having one node poll the others all the time would
have broken the rule that nothing is sent while nobody looks. Instead each node keeps 60 samples of 30 s, about 30 KB. The histograms
are kept whole, since percentiles of single nodes cannot be added up. The price is that a dead node's past is missing from the charts.

## At 600 nodes

The dashboard's test copies one real node 600 times. On 2027-01-05 we also opened it in Chromium on 600 real nodes, in 15 machines of 40, with one machine stopped. All of it fitted in a window of 1,440 by 1,100 pixels, the
stopped machine stood out as one block, and the charts showed load that had ended before the page was opened. The nodes shared four cores, so they had 1,024 partitions and were started a machine at a time. Started all at once with
16,384 partitions, they had not settled after five minutes.
