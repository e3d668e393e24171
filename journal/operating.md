---
topic: Clients and operators
summary: "any node gathers the whole cluster's state on demand, and nothing is sent while nobody looks."
---

# Operating the whole cluster through any one node

*2027-01-04. Status: current.*

**Decision.** When an operator asks a node about the cluster, that node asks every other member over the peer transport,
and combines the replies. Nothing is sent while nobody is looking. This entry also records four smaller decisions about
metrics, backups and the disk format.

## The problem

The dashboard, `status`, `pacing`, `repair` and `backup` all concern every node. There is no leader to ask. An idle node
in a cluster of 600 may use no more than 1% of a core, and the view matters most while things are broken.

## Options

Only the last was built. We rejected the others by argument, not by measurement.

| Option | Verdict |
|---|---|
| Gossip each node's figures | We would pay all the time, in proportion to the cluster's size, for a page that is seldom open. |
| Have the browser or command ask every node | It needs a route to all of them, which a single port-forward into Kubernetes does not give. The admin API would also need CORS. |
| Have the node call the others over HTTP | Nodes would need tokens and certificates for each other. A data center that is cut off from its peers would look healthy whenever clients could still reach it. |
| **Have the node ask the others over the peer transport** | Chosen. That is already authenticated, and it fails exactly where the store's own messages do. |

We made three runs of six overviews each, with 150 idle nodes on a heavily shared machine.

| | Result |
|---|---|
| Time for one overview (115 KB) | 20–45 ms |
| Extra CPU for one overview, at the node that was asked | 7.0 ms (6.9–7.5) |
| The same at each other node | 0.4 ms (0.4–0.7) |
| Members wrongly missing | 0 |

Nodes send histograms, which are added together before a percentile is taken. A test checks that nothing is sent while
nobody looks. The browser test of 600 nodes multiplies a real overview of six, so it tests the page's layout and not the
gathering.

Three overviews of a real cluster of 600 were 457 KB each. Two had every member. The third, taken while write p99 was
over 400 ms, lacked 21. We assumed that those were slow and not down, and doubled the wait to 2.4 s. That has not been
tried at this size.

## Measuring latency and hot keys

Latency and hot keys are measured in the node's loop, so HTTP and Redis share the figures, and time spent queueing for
the node is included. Time in a socket's buffer is not, so under overload clients see worse than the dashboard shows.
Figures are kept by the second, in a ring of five that the requests themselves advance, so there is no timer. This costs
104 to 110 ns a request, including two clock readings, measured in a loop of ten million.

Hot keys come from a Misra–Gries summary of 32 keys, fed with one request in 16. The usual choice, Space-Saving,
overestimates, so under an even load it would still name 32 keys as hot. Misra–Gries underestimates, and then names
none.

## Writing `/metrics` by hand

The node is a state machine that counts in plain integers, which the simulator reads too. A metrics library wants to own
its counters, so we would have had to copy each one into it at every scrape, just to have it printed. Writing the text
format takes 25 lines, and `promtool` and a real Prometheus check it in every test run.

## A backup can miss a write that no node lost

Nodes make their copies moments apart. Suppose that a write is only on two fallbacks. Its owners make their copies, and
are then handed the write. The fallbacks delete it, and then make their copies. Now the write is in no copy.

Pausing handoff everywhere would close the gap, but it would add a mode to the protocol, and a way to leave that mode
stuck on. Instead, `cartwheel backup` compares each node's count of released rows before and after, and fails if any
count rose. The price is that no backup succeeds while rows are being handed off.

## A fixture for the disk format

A test opens a data directory that an earlier build wrote. It caught a change within minutes of being added: the new
commit log made older directories look damaged, so the node started empty. No release had been made, so we regenerated
the fixture. After a release, that failure calls for a new format version and a migration.

## Wrong guesses

- **That an overview up to a second old is fresh enough.** The README's examples, run as a test, cut a link, wrote on
  both sides, healed the link and ran `status --wait`, all within a second. The command answered "settled" from an
  overview made before the cut, while the owners still differed. In a rolling restart, that would have let the next node
  stop too soon. Now a request is answered only by a gathering that began after it arrived. Viewers still share
  gatherings, of which there are at most two a second.
- **That the owners agree once every node calls itself settled** (2027-01-08). A node knows nothing of what its peers took
  since its last pull. At a heal, a home hears from the witness that it had left, and only then buries the dots of that
  step. If its peers had just pulled, the owners differed after `status --wait`: in 3 of 50 heals. Counting routine pulls
  as work would keep a busy node from ever settling. So the command now ends with the round of syncs that an export
  uses, and the owners differed in 0 of 50. That round's cost has not been measured at 600 nodes.
- **That the failure detector knows who is down.** `cartwheel remove` used it to judge the risk of a removal. Three
  seconds after we killed two nodes of an idle cluster, it reported one of them as running, and did not warn that a
  third of that node's partitions were down to one owner. The preview now asks every member.
