# Seeing and steering the whole cluster through any node

**The problem.** The dashboard, `status`, `pacing`, `repair` and `backup` all concern every node. There is no leader
to ask, an idle node of 600 may spend under 1% of a core, and the view matters most while things are broken.

## How the figures are gathered

| Option | Why not |
|---|---|
| Gossip each node's figures | Paid for always, and in proportion to the cluster, to serve a page that is seldom open. |
| The browser or the command asks every node | It needs a route to all of them, which one port-forward into Kubernetes is not, and CORS on the admin API. |
| The node that is asked calls the others' HTTP | Nodes would need tokens and CAs for each other. It would also show a cut-off data center as well, whenever clients can still reach it. |
| **It calls the roll over the peer transport** | Chosen: already authenticated, and it fails where the protocol's own messages do. |

Only the last was built; the others fell to these arguments, not to measurements. Three runs of six overviews each, with
150 idle node processes on a heavily shared machine:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Time for one overview (115 KB) | 20–42 ms | 25–29 ms | 22–45 ms |
| Extra CPU for one, at the node asked | 7.5 ms | 6.9 ms | 7.0 ms |
| At another node | 0.7 ms | 0.4 ms | 0.4 ms |
| Members wrongly missing | 0 | 0 | 0 |

While nobody looks, nothing is sent; a test checks that. Nodes send histograms, which are added before a percentile is
taken. The browser test of 600 nodes multiplies a real overview of six, so it tests the layout and not the gathering.

Three overviews of a real cluster of 600 were 457 KB each. Two had every member. The third, taken while write p99 was
over 400 ms, lacked 21. We took those for slow rather than down, and doubled the wait to 2.4 s; that has not been tried
at this size.

## Two wrong guesses

**"An overview up to a second old is fresh enough."** The README's own examples, run as a test, showed otherwise: they
cut a link, wrote on both sides, healed it and ran `status --wait`, all within a second. It answered "settled" from before
the cut, while the homes differed. In a rolling restart that would have let the next node stop too soon. Now a request is
only answered by a gathering that began after it came. Viewers still share gatherings, at most two a second.

**"The failure detector knows who is down."** `remove` judged its risks by it. Three seconds after we killed two nodes of
an idle cluster, it called one of them running, and did not warn that a third of that node's partitions were down to one
home. The preview now calls the roll.

## The meter

Latency and hot keys are taken in the node's loop, so both protocols share them and time spent queueing for the node
counts. What a request spends in a socket's buffer does not, so under overload clients see worse than this shows.
Figures are kept by the second, in a ring of five that the requests themselves turn: there is no timer. It costs 104 to
110 ns a request with its two clock readings, in a loop of ten million.

Hot keys are a Misra–Gries summary of 32 keys over one request in 16. Space-Saving, the usual choice, overestimates:
under an even load it would still name 32 keys as hot. This one errs low, and then names none.

## `/metrics` is written by hand

The node is a state machine that counts in plain integers, which the simulator reads too. A metrics library wants to own
its counters, so we would have copied each into it at every scrape, only to have it printed. The text format takes 25
lines, and `promtool` and a real Prometheus check it in every test run.

## A backup can miss a write that no node lost

Nodes make their copies moments apart. Suppose a write is on two stand-ins only. Its homes make their copies, then are
handed the write; the stand-ins let it go, then make theirs. It is in no copy. Pausing handoff everywhere would close the
gap, but adds a mode to the protocol, and a way to leave it stuck. So the command compares each node's count of released
rows from before the order with that after its copy, and fails if one rose. The price is that no backup succeeds while
rows are being handed off.

## The stored format's fixture

It caught a change within minutes of landing: the new commit log made older directories read as damaged, and the node
started empty. No release had been made, so we wrote the fixture again. After a release, that failure calls for a new
format version and a migration.
