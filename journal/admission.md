---
topic: Reads and writes
summary: "a node limits its requests in flight only when they stay slow, which stopped a collapse under overload."
---

# Limiting how many requests a node takes on

*2027-01-04. Status: superseded by [busy nodes](busy-nodes.md). [Fixed deadlines](deadlines.md#admission) later narrowed what counts as a sign of
overload.*

**Decision.** A node limits its requests in flight only when its successful requests stay slow. The limit is the number
of requests that it has been finishing within two round trips plus 200 ms, and only recently started requests count
against it. Further requests wait to be admitted, and none is refused.

## The problem

A node took on up to 4,096 requests, however slowly the cluster was finishing them. At 2,000 a second, each request then
spent two seconds inside the node. In that time it was resent, then sent to
[fallbacks](words.md#replication), and finally started again because its acknowledgements had expired. All of
that was extra load. A hot cart on nodes that were short of CPU collapsed in this way.

## Options

| Option | Verdict |
|---|---|
| A lower fixed limit | No one number works. The target rate needs about 2,000 requests in flight during a failure, and a starved node needs 100. |
| A limit computed from throughput alone | During a failure, reads that wait seconds to be refused would fill the limit and keep writes out, just when writes must still be accepted. |
| **A limit that engages only when successful requests stay slow** | Chosen. |

The allowance for queueing was 60 ms at first (`0910ad7`). We compared each allowance with no limit, in alternating runs
on a shared machine with a load average of 60 to 110. Figures are the median and range of three runs, or both runs where
there were two. Nothing was refused or wrong in any run.

| | No limit | 60 ms | No limit, second series | **200 ms** |
|---|---|---|---|---|
| A hot cart on nine nodes sharing one core, with 40,000 requests in flight and one node killed: thousands of operations a second | 20.5–20.6 | 21.2–24.2 | 12.9 (7.6–15.4) | 20.2 (20.0–20.9) |
| Bytes of hedged requests for each of those operations | 619–814 | 107–115 | 1,222 (1,037–1,692) | 322 (301–349) |
| `scripts/faults overload --seconds 8`, at twice saturation: thousands of operations a second | 55 (45–57) | 45 (43–45) | 52 (52–56) | 59 (52–63) |
| The same, as a share of that run's rate at saturation | 94% (75–95) | 80% (72–126) | 81% (77–86) | 82% (63–96) |

With 200 ms the limit stops the collapse, and we could measure no cost. These runs do not show that an overloaded
cluster keeps 80% of its peak rate, because the peak itself ranged from 36,000 to 93,000 operations a second. [A later
change](convoys.md#twice-saturation) achieved that.

## Wrong guesses

- **That the datagram socket was overflowing.** It was not. At 300,000 operations a second with a data center cut off,
  and again with three nodes on one core, nothing was dropped, and no socket queue used more than 0.7 MB of its 8 MB.
- **That 60 ms was enough allowance.** Time spent waiting for a shared core then looked like a queue, and the limit fell
  below what the nodes could do.

## What is left

The limit never goes below 64 requests, so it cannot help when hundreds of coordinators each send a little to one
overloaded owner. [Batching by key](convoys.md) addresses that. The metric `cartwheel_admission_limit` shows the current
limit.

## At 600 nodes, some peer is always prompt

*Added on 2027-01-05.* 600 nodes that were offered twice the writes that saturate them collapsed, with 5.7 million requests in flight and every node's limit still near its highest.
Admission had never engaged, for two reasons that we found by reading.

**Wrong guess: that one prompt peer rules out an overload.** That is right among nine nodes. Among hundreds, some peer is always prompt, and a fallback whose round trip had never been timed counted as
prompt too. Now at least half of the peers that were lately timed must be prompt. Renewals of leases are timed, since local reads no longer time anything.

**Wrong guess: that a window in which nothing finished has a mean latency of zero.** It doubled the limit at the very worst moment. Such a window now changes nothing.

With both changes the same test held 100,000 to 340,000 requests in flight, and the usual load was being answered again about 15 s after the excess ended. That is one run of each. It is
still a miss: the clients' backlog took over a minute to clear, millions of hints remained, and the hot cart grew to 219 KB. [The results](results/fleet.md#overload-with-admission) have the figures.
Writes that are late still go to fallbacks, which is more work at the worst time, and we think that this is the next thing to change.
