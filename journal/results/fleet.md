# On separate machines: 9, 60 and 600 nodes

*[The latest runs](../where-the-time-goes.md) have an entry of their own. Those before [the retry budget](#600-nodes-with-one-retry-budget) are from version 0.1 or earlier. See [where the results stand](README.md).*

**Nothing saved was lost, and no answer was wrong,** through power cuts, a 20-minute split, churn and the real loss of
three machines. **The latency limits were missed** at 600 nodes, and the long run refused requests. The target's rate
per node was run on 42 nodes, not on 600.

[bench/fleet](../../bench/fleet/README.md) has the commands, and [the journal](../fleet.md) what we learnt.
Every figure is from one run. The runs of 600 came before [convoys](../convoys.md), which cured on one machine the stalls of
hot carts and the refusals that are reported here. They have not been repeated at this size.

**The machines** were rented virtual machines with four cores, in three sites with the regional links (round trips of 12,
20 and 28 ms, 2 ms of jitter, 0.1% loss). Load came from others, with no added delay. All traffic went through tunnels
that run on the machines' own cores: they took about two thirds of the CPU time, and now and then stalled for up to a second.
Speeds differ between machines by up to a factor of two.

## Power cuts

Nine one-core machines. From a tenth came 6,000 checked operations a second, and two recorders: one as usual, and one with
`--rush --redis 0.33`. A power cut drops whatever was not synced. The *long* schedule takes five minutes: five cuts of one machine,
two of a data center, and four of all nine, one of them during a split; also a one-way split, and 5% loss with duplication and
reordering on one link.

These machines keep writes made with `O_DIRECT` through a cut, synced or not, and the log makes such writes. So to test its sync, a
preloaded library took that flag away. For the control, it also made `fsync` do nothing.

| Commit | The log | Cuts | Saved writes on record | Anomalies | Wrong answers to the load |
|---|---|---|--:|--:|--:|
| `bc8e6d5` | through the page cache | long | 312,887 | 0 | 0 |
| `bc8e6d5` | as shipped | three of all nine | 103,267 | 0 | 0 |
| `1b83ed2` | through the page cache | long | 312,236 | 0 ¹ | 0 |
| `1b83ed2` | **the control**: the same, never synced | one of all nine | 59,342 | **4,869** | **96,961** |

¹ The first check of this record found 13 writes unanswered while their nodes seemed to be up. We had made the list of faults
too soon, and it lacked the last cut for seven machines. The same record passes against the whole list.

In the long runs the load had 18,645 and 25,803 requests refused. Those it kept as examples were reads with no home caught up,
and the checker found no write wrongly refused. Runs on `8360cf4`, `6b4a7e1` and `be257dd` had no anomaly either. A real drive's own
cache has not been tested.

## The number

The holiday workload for 30 s on `502c916`, with no faults. *Twins* are nodes named so that they share their partitions
([the runbook](../../docs/runbook.md#install)). *Machine* time includes the tunnels. No run had a wrong answer or a refusal.

| Nodes | Machines | Names | Ops/s | A node | Per node CPU-second | Per machine CPU-second | Peer packets an op | Worst p99, read / write | Reads over 50 ms at the coordinator |
|---|---|---|---|---|---|---|---|---|---|
| 9 | 3 | plain | 6,727 | 750 | 4,157 | 1,670 | 1.99 | 108 / 108 ms | 0.83% |
| 9 | 3 | twins | 6,728 | 750 | 4,047 | 1,574 | 1.68 | 39 / 89 ms | 0.06% |
| 60 | 12 ¹ | plain | 44,178 | 750 | 4,990 | 1,922 | 2.29 | 53 / 63 ms | 0.29% |
| 60 | 12 | twins | 44,955 | 750 | 5,062 | 2,055 | 1.62 | 67 / 70 ms | 0.18% |
| **600** | 101 | twins | 449,930 | 750 | **5,451** | 2,058 | 1.54 | 82 / 85 ms | 0.14% |
| **600** | 101 | twins | 877,534 ² | 1,460 | **9,294** | 3,681 | 0.93 | 30 s ² | 0.75% |
| 9 | 9 | plain | 104,826 | 11,667 | 25,333 | 8,549 | 0.41 | 106 / 111 ms | 1.01% |
| 9 | 9 | twins | 104,831 | 11,667 | 30,634 | 11,547 | 0.21 | 39 / 42 ms | 0.02% |
| 42 | 42 | plain | 490,023 | 11,667 | 23,331 | 6,214 | 0.96 | 1.1 / 1.1 s | 3.41% |
| 42 | 42 ¹ | twins | 483,230 | 11,667 | 26,732 | 8,591 | 0.25 | 80 / 82 ms | 0.29% |

¹ One of them was lost during the run. ² Of 900,000 offered. One of the 21 load generators fell behind and left 425,196
requests unanswered; the others' worst read p99 was 79 ms to 1.4 s.

**Against 70% of the nine-node figure.** The number depends far more on a node's rate than on the size of the cluster,
so compare like with like. At 750 operations a second each, 600 nodes keep 135%, helped by sitting six to a machine and
not three. At the target's rate, 42 nodes keep 87% with twins and 92% without (74% and 73% by machine time). The machines
could not drive 600 nodes at that rate: the best figure that we measured at 600 is 30% of the best at nine. A run of 600
with plain names failed to start, because machines were being lost.

**From outside the machines**, the median was 59% busy at 450,000 operations a second: about 1,900 operations for each
core-second, the host's own work included. In the long run it was 84%, or about 1,300. We took no such reading at 9 or 60.

## The long run

600 twins on 102 machines, founded in 6.5 s, on `03270f7`. 450,000 operations a second were offered on 6 million carts
for 1,400 s, beside the recorder. Three machines lost power for 28 s, and a node joined. Then the west was cut off,
still serving, for 20 minutes. During the cut:

- a node joined, left or was removed after a crash every two minutes;
- a hot cart took 5,000 writes and 5,000 reads a second through all the nodes for ten minutes, and an issuer was killed;
- unplanned, a server was lost in each site, and its six nodes came back with empty disks. A load generator was lost too,
  with its results.

![The long run](fleet.svg)

The p99 panel leaves out the two generators that had the two hottest carts. The lost machines drop out of the others at
six minutes, which is when their records were last copied.

| | Measured | |
|---|---|---|
| Lost or wrong | None: 293,477 saved writes on record, with no lost disk excused; 569 million answers; 5.7 million carts audited | met |
| Time to agree | Of 11.2 million hints, 95% were gone 67 s after the heal, and all after 147 s. The load ended at 107 s | met |
| Bytes | 4.0 GB after the heal, moves included, at up to 146 MB/s over two links. Not compared with the rows' size | |
| Refused | 336,149 requests (0.06%), writes among them. The checker found six writes unanswered after 5 s, five of them just after the heal | **missed** |
| Read p99 | 196 ms over the run, and 3.6 s in the worst window | **missed** |
| The two hottest carts | Their generators fell behind by up to 16 minutes, and 27.5 million requests went unanswered | **missed** |
| The hot cart | It took all 5,000 writes a second, with a p99 of 3.5 s and 16,145 refusals. Its context was 1.2–1.8 KB for 200 s, and 5–11 KB after one overload | **missed** |

The hot cart's own audit ran while the west was still cut off, and so found a third of one line missing. After the
heal that line was right (220,198, of 220,190 to 220,198). We did not check its other lines again.

**After the fixes** to refusals, to the search for stand-ins and to lanes, there was time only for a short run, on `502c916`:
the same rate on 3 million carts, the same power cuts, and a cut of 60 s, with no churn and no hot cart. The checker found
no anomaly, **nothing was refused**, and 1.8 million hints were gone within 10 s of the heal. The worst read p99 was
185 ms until the heal and 510 ms after it, still a miss. That leaves out the generator with the hottest cart, which again
fell behind after the heal, by 18 s; the cart had grown to 425 lines.

## 600 processes on one machine

`bench/fleet/one-machine` on `8360cf4`, on 32 cores that were busy with other work.

| | Measured | Target |
|---|---|---|
| A join, and a leave, known to all | 1.5 s, 2.1 s | 10 s |
| Idle memory | 40 MiB, at most 47 | 64 MiB |
| Idle CPU | 0.23%, at most 0.43% | 1% |
| Idle traffic | 2.0 kB/s (1.4 at 60 nodes) | flat |
| Healthy nodes found unreachable at 20,000 operations a second | none | none |
| Founding | 72 s, starved of CPU; nodes wrongly found each other unreachable 37,676 times meanwhile | |

## Datagrams against streams

Nine nodes with one data center dead, 18,000 operations a second, both transports at once on the same machines, on
`37dbc14`. Requests no longer travel by stream unless they are large.

| Loss | Read p99, datagrams | Read p99, streams | Write p99, datagrams | Write p99, streams |
|---|---|---|---|---|
| 0.1% | 38 ms | 70 ms | 39 ms | 131 ms |
| 1% | 72 ms | 73 ms | 80 ms | 92 ms |

These are over the whole 30 s. One stall gave the datagrams the worst single window at 0.1%: 569 ms against 72.

## What is only extrapolated

The target is 2 million writes and 5 million reads a second on 30 TB. We ran 6% of that rate through faults, and 13% for
30 s, on a few gigabytes that all fitted in memory.

- **CPU.** At the 42-node figures, 7 million operations a second take 260 to 300 of the 600 cores. With these tunnels they
  would take 800 to 1,100. With plain names, packets thin out further between 42 nodes and 600.
- **Rejoin.** At the pace of the long run's first minute, 80 million hints take about eight minutes.
- **50 GB a node** was not run here at all. [Larger than memory](larger-than-memory.md) has what we know.

## 600 nodes with one retry budget

Fifteen 8-core machines in three sites each ran 40 nodes with default settings. Round trips between the sites were 12, 20 and 28 ms, with no added loss or jitter.
Four more machines sent 90,000 operations a second, and 5,000 writes a second to one hot cart through all the nodes, over the Redis protocol with replies in
order. One machine lost power for 12 s. Then one data center was cut off for 60 s (80 s in the first column). The machines were over 80% busy before any fault.
Each column is one run, and a p99 is that of the worst data center in the worst 10 s.

| | `0442714` | With the budget, but the old link and gossip | `0c5c0fc` | `f545928` | Target |
|---|--:|--:|--:|--:|--:|
| Wrong answers, or saved writes lost | 0 | 0 | 0 | 0 | 0 |
| Operations never answered | **12%** | | 0 | 0 | 0 |
| Founding the cluster, with no load | **113 s** | **32 s**, with mirrored names | 22 s | 22 s | 30 s |
| Restarting it from cold, with no load | | | | 5 s | 30 s |
| Peak packets, against steady | **5.4×** | **2.1×** | | 1.45× | 2× |
| Bytes a minute after the heal | | **1.5×** | | 1.10× | 1.25× |
| Read p99 before any fault | | 45 to 88 ms | 44 ms | 47 ms | 100 ms |
| Through the power cut | | **137 ms** | 59 ms | 79 ms | 100 ms |
| Through the outage | **139 s** | **59 s** | 88 ms | 70 ms | 100 ms |
| At the rejoin | **No recovery** | **0.8 s** | **537 ms** | **369 ms** | 100 ms |
| The hot cart's read p99 | | **5 s** | **1.0 s** | **590 ms** | 100 ms |
| The hot cart's context at the end | **287 KB** (its row) | **6.9 KB** | 2.7 KB | 1.7 KB | 4 KiB |

An empty cell was not recorded. In the last run a probe beside the nodes saw no stall of a machine over 59 ms. Its round trips within a site had a p99 of
221 ms at the rejoin and under 100 ms otherwise, so the rejoin fills the machines' network. The runs did not separate healthy nodes that were found
unreachable from dead ones, though 39 such findings came after the heal.

## 600 nodes at a rejoin

These runs test [leaving a data center alone while it is cut off](../rejoins.md). The machines, the load and the faults were as in the section above, but these
machines were only 50 to 60% busy before any fault, so compare with the first column here. Each column is one run. The first two had only the data center's outage, and ran on the same machines.

| | Before: `e889645` | The first attempt | With second copies fixed | Target |
|---|--:|--:|--:|--:|
| Wrong answers, or saved writes lost | not checked ¹ | not checked ¹ | 0 | 0 |
| Operations refused or never answered | 0 | | 0 | 0 |
| Founding the cluster, with no load | 18 s | 21 s | 17 s | 30 s |
| Links reset during the outage, a second | up to 6,300 | up to 1,000 | up to 1,000 | |
| TCP connections opened in the rejoin's worst second | 30,200 | 3,100 | 2,900 | |
| The probe's longest round trip within a site, in that second | 253 ms | 10 ms | 64 ms | |
| Peak packets, against steady | 1.49× | 1.69× | 1.19× | 2× |
| Bytes a minute after the heal | | | 1.05× | 1.25× |
| Read p99 before any fault | 39 ms | | 30 ms | 100 ms |
| Through the power cut | | | 60 ms | 100 ms |
| Through the outage | 58 ms | | 48 ms | 100 ms |
| At the rejoin | **231 ms** | | 40 ms | 100 ms |
| In the minute after that | | | 59 ms | 100 ms |
| The hot cart's read p99 | | | **416 ms** ² | 100 ms |
| The hot cart's context at the end | | | 1.4 KB | 4 KiB |
| Healthy nodes found unreachable | 2 | 0 | 0 ³ | 0 |

¹ By mistake two load generators had the same seed, and so wrote to one cart. Each reported the other's items as wrong answers. The hot cart also got no reads, and the second run's latencies were not saved.
² In the data center that was cut off, as the outage began. In every other window it was under 100 ms, and at the rejoin it was 54 ms.
³ Every 5 s, each node was asked which members it could not reach. They only ever named the nodes that had lost power, or a whole data center across the cut. A few went on naming
a restarted node for up to 17 s, until they next pinged it. No node was newly found unreachable from 7 s after the power returned until the cut, or after the heal.

The third run's build had the rejoin changes of `5fd340a` on top of `9f7c84f`, so it had quorum reads and no leases. It lacked two later changes: to when handoffs stop at the start of an outage, and to how a leaver's records are paced.
Its probe saw no stall of a machine over 36 ms, and single round trips of up to 132 ms, in calm stretches too. The hints were gone 65 s after the heal.

### Overload

The third run's cluster was then overloaded twice, for 20 s each time, from three more machines. The usual load ran throughout.

| The excess | What happened |
|---|---|
| The holiday workload. A closed loop reached 240,000 operations a second, so 390,000 more were offered | The generators sent only about 300,000 more, and the servers were 73% busy, so **this was no overload**. Read p99 reached 91 ms (171 ms for the hot cart), and was 59 ms in the next window. |
| Writes with idempotency keys, spread evenly over 150,000 carts. A closed loop reached 205,000 a second with a server about 80% busy, so 410,000 more were offered | **The cluster collapsed, and had not recovered 50 s after the excess stopped**, when the run was ended. The target is 10 s. |

In the collapse the usual load fell to under 1,000 operations a second on one generator, and had come back to about two thirds of its rate by the end. The machines stayed over 90% busy.
The generators saw no wrong answer, but did not reach their final audit. The nodes counted the following, from the start of the excess. Some could not be asked, so these are lower bounds.

| | |
|---|--:|
| Stores sent, and acknowledged | 81 million, 44 million |
| Requests to confirm a late acknowledgement | 20 million |
| Writes that were saved on fallbacks | 7 million |
| Links reset, and handshakes | 2.1 million, 1.3 million |
| Times that a node found a running peer unreachable | 444,000 |
| Reads refused | 185,000 |

In that build a node reset all its links after a pause of 325 ms, and the nodes counted over 2,000 pauses. Links now survive short pauses, but the run has not been repeated.

## 600 nodes with local reads

Commit `c52b871`, with default settings. Fifteen 8-core machines in three sites each ran 40 nodes, with round trips of 12, 20 and 28 ms between the sites.
Four more machines sent 90,000 operations a second, and 5,000 writes a second to one hot cart. One machine lost power for 12 s, and later one data center
was cut off for 60 s. The machines were 53 to 58% busy before any fault. Every figure is from one run, and a p99 is that of the worst data center in the worst 10 s.
Traffic went through tunnels on the machines' own cores, and speeds differ between machines by up to a factor of two.

| | Measured | Target |
|---|--:|--:|
| Founding the cluster, with no load | 21 s | 30 s |
| Restarting after a power cut of all machines, with no load | 19 s | 30 s |
| Wrong answers, or saved writes lost (20.2 million operations; 600,001 carts audited) | 0 | 0 |
| Operations refused, or never answered | 0 | 0 |
| Healthy nodes found unreachable | **6** ¹ | 0 |
| Peak packets in 5 s, against steady (159,000 a second) | 1.50×, at the rejoin | 2× |
| Bytes a minute after the heal, against steady (28 MB a second) | 1.03× | 1.25× |
| The hot cart's row at the end | 1,181 bytes | 4 KiB |
| The probe's longest stall of a machine | 51 ms | |
| The probe's longest round trip within a site | 129 ms (103 ms at the rejoin) | |
| Within its limits 10 s after twice the saturating load | **No** | Yes |

| p99 in ms (the target for reads is 100) | Reads | Writes | The hot cart's reads | The hot cart's writes |
|---|--:|--:|--:|--:|
| Before any fault | 33 | 97 | 58 | 212 |
| The power cut, and until the outage | 48 | 428 | 75 | 354 |
| The outage | 40 | 1,245 ² | 95 | 1,024 ² |
| The rejoin's first 10 s | 77 | 266 | **229** | 500 |
| The minute after that | 41 | 90 | 86 | 672 |

¹ Six findings, each by one observer, in the 9 s after the heal. The samples name only one of the six, and five may be late verdicts on the outage. Findings made during a fault
were not all attributed, but no sample then named a healthy node. One observer still held one restarted node to be unreachable 27 s after the restart, and no longer at 32 s.
² In the data center that was cut off, as the outage began. In the outage's later windows it was at most 114 ms.

### Overload with local reads

A closed loop of keyed writes to new carts saturated the cluster at about 215,000 a second. Then 435,000 a second were offered for 20 s, on top of the usual load.
**The cluster collapsed.** The usual load fell from 90,000 operations a second to under 1,000, and was still there 45 s after the excess stopped. The hot cart's fell to 0.
The generators saw no wrong answer and no refusal, but they were stopped before their final audit reported. No node crashed, and none was found reverted.
The cluster was not settled when this test began: 180,000 hints remained from the closed loop.

| Sums over the nodes; counts are since their start | Before | 45 s after the excess ³ | 93 s after | 122 s after, and 21 s with no clients |
|---|--:|--:|--:|--:|
| Requests in flight | 3,221 | 5.7 million | 2.2 million | 1.7 million |
| Admission limit | 2.46 million | 2.00 million | 2.45 million | 2.46 million |
| Writes saved | 3.7 million | 11.5 million | 16.0 million | 16.2 million |
| `store` messages | 8.8 million | 121 million | 149 million | 149 million |
| `confirm` messages | 187 | 34 million | 49 million | 49 million |
| Hedges | 1.5 million | 29 million | 37 million | 38 million |
| Retries postponed | 0.6 million | 5.0 billion | 10.8 billion | 13.9 billion |
| Requests abandoned | 0 | 61,229 | 79,974 | 79,974 |
| Hints held | 0.2 million | 16 million | 24 million | 24 million |
| Datagrams dropped by full receive buffers | 25,494 | 8.4 million | 9.2 million | 9.2 million |
| Messages dropped as stale | 128 | 21 million | 25 million | 25 million |
| Link resets | 1 | 348,000 | 401,000 | 403,000 |
| Pauses | 5 | 8,198 | 10,233 | 10,305 |
| Nodes found unreachable | 13 | 128,000 | 180,000 | 184,000 |
| Lease epochs | 14 | 4,583 | 6,127 | 7,155 |
| Memory used on a machine, of 32 GB | 2.6 GB | 9.7 GB | 10.7 GB | 10.7 GB |
| Machines busy | 54% ⁴ | 99% | about 94% | 88 to 96% |

³ Sixteen nodes did not answer this scrape. ⁴ Under the usual load.

## 600 nodes with local reads, a second run

Commit `c7ffe71`, with default settings. Fifteen 8-core machines in three sites each ran 40 nodes, with round trips of 12, 20 and 28 ms between the sites.
Four more machines sent 90,000 operations a second, and 5,000 writes a second to one hot cart. One machine lost power for 12 s, and later one data center
was cut off for 60 s. The machines were 53 to 57% busy before any fault. Every figure is from one run, and a p99 is that of the worst data center in the worst 10 s.
Traffic went through tunnels on the machines' own cores, and speeds differ between machines by up to a factor of two.

| | Measured | Target |
|---|--:|--:|
| Founding the cluster, with no load | 20 s | 30 s |
| Restarting after a power cut of all machines | not repeated (19 s at `c52b871`) | 30 s |
| Wrong answers, or saved writes lost (20.2 million operations; 600,001 carts audited) | 0 | 0 |
| Operations refused, or never answered | 0 | 0 |
| Healthy nodes found unreachable | 0 ¹ | 0 |
| Peak packets in 5 s, against steady (158,000 a second) | 1.44×, at the rejoin | 2× |
| Bytes a minute after the heal, against steady (27 MB a second) | 1.05× | 1.25× |
| The hot cart's row at the end | 1,070 bytes | 4 KiB |
| The probe's longest stall of a machine | 43 ms | |
| The probe's longest round trip within a site | 109 ms (36 ms at the rejoin) | |
| Within its limits 10 s after twice the saturating load | **No** | Yes |

| p99 in ms (the target for reads is 100) | Reads | Writes | The hot cart's reads | The hot cart's writes |
|---|--:|--:|--:|--:|
| Before any fault | 12 | 49 | 20 | 64 |
| The power cut, and until the outage | 61 | 270 | **106** | 212 |
| The outage | 29 | 1,491 ² | **126** ² | 1,507 ² |
| The rejoin's first 10 s | 48 | 120 | **105** | 291 |
| The minute after that | 25 | 59 | 25 | 68 |

¹ There was no finding outside the faults. Findings made during a fault were not all attributed, but no sample named a healthy node.
Three findings against restarted nodes still stood 22 s after the restart, and none at 27 s.
² In the data center that was cut off, as the outage began. In the outage's later windows the usual writes took at most 69 ms.

### Overload with admission

435,000 keyed writes a second to new carts were offered for 20 s, on top of the usual load, which went on for 60 s more. (At `c52b871` it went on for 40 s,
and the cluster began with 180,000 hints. This time it began with none.) **Admission now engages, but the cluster did not recover, and the final audit failed.**

| Seconds from the start of the excess | -10 to 0 | 0 to 10 | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 | 50 to 60 | 60 to 70 | 70 to 80 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| The usual load, thousands answered a second ³ | 89 | 44 | 15 | 21 | 85 | 121 | 82 | 63 | 49 |
| Its read p99, in seconds ⁴ | 0.021 | 24 | 66 | 64 | 56 | 54 | 29 | 33 | 20 |
| Admission limit, thousands ⁵ | 2,458 | 51 | 49 | 76 | 147 | 511 | 614 | 2,105 | 2,086 |
| Nodes at the lowest limit, 64 ⁵ | 0 | 359 | 374 | 296 | 265 | 226 | 153 | 17 | 26 |
| Requests in flight, thousands ⁵ | 1.2 | 101 | 109 | 155 | 166 | 161 | 169 | 344 | 175 |
| `store` messages, millions | 0.62 | 9.97 | 3.93 | 3.77 | 2.66 | 1.82 | 1.09 | 0.89 | 0.40 |
| `confirm` messages, thousands | 0 | 515 | 31 | 24 | 3 | 14 | 23 | 0 | 12 |
| Link resets | 11 | 361 | 11,967 | 208 | 4,980 | 12,678 | 5,965 | 58 | 502 |
| Nodes found unreachable | 0 | 1,345 | 14,325 | 3,598 | 10,707 | 12,638 | 9,056 | 913 | 1,464 |
| Retries postponed, millions | 0 | 13 | 8 | 6 | 6 | 8 | 13 | 19 | 29 |
| Hints held, millions ⁵ | 0 | 1.4 | 2.0 | 2.3 | 2.5 | 2.6 | 2.6 | 2.6 | 2.6 |
| The hot cart's largest context, KB ⁴ | 1.2 | 10 | 65 | 195 | 176 | 188 | | 219 | |

³ From the generators' progress lines, which come every 5 to 7 s. ⁴ By the time at which a request fell due, so it includes the generator's backlog. Unanswered requests are left out.
⁵ At the end of the window. Node figures are sums over the 600 nodes.

- **The audit called 316 of 600,000 carts wrong** ("lost", or "doubled or revived"), after waiting its 60 s for hints. No read during the load was wrong.
  The cluster then still held 2.4 million hints, and delivered about 2,500 a second.
  The audit named 30 of the 316, and those were read again as the hints drained: 5 were right 3 minutes after the excess, 19 after 6 minutes, and **all 30 after 13 minutes**,
  when 440,000 hints remained. So those 30 writes were late and not lost. The other 286 carts were not checked again. 29 of the 30 belong to the nodes numbered 199.
  Until then, each was read stale with `degraded: false`. Degraded writes still held as hints would explain that, but the writes were not traced.
  The simulator ran on the same machines, at the lowest priority, from 3.5 to 12 minutes after the excess.
- Of the usual load, 1.7 million operations were never answered (1.4 million of them were never sent), and 3 were refused. Of the hot cart's, 117,000 and 12.
  The nodes counted 1,094 refused reads and no refused write. No node crashed.
- Requests stay in flight after their clients have gone: 105,000 about 40 s after the load ended, and 61,000 about 2 minutes after it. 142 remained after 12 minutes. None was counted as abandoned at 40 s.
  The nodes that held most had 75 to 104 MB of their 134 MB common client pool in use, and the nodes counted 284,000 oversized reads. `outstanding_keys` stayed at 298,000.
- The 5 s profiles were taken only after the load had ended, when the nodes were nearly idle, so they do not explain the slow period.

## 600 nodes on the channel

**The question, written before any machine was borrowed.** What do real links and 600 members add to what one machine shows, and does the overload
in which 316 carts read wrong still give a wrong read? One machine cannot say: 32 cores carry 600 idle nodes, but not their load, and its overloads of 120 nodes
showed no wrong read. So the smallest cluster that answers is the one that showed them: fifteen 8-core servers, and five machines for the load.

**The question for the second borrowing.** The first collapsed three times. Do the cures end that, and which of them is needed? The simulator had shown slow writes and more holders, but no collapse.

**The answer.** No read was wrong and no saved write was lost, in any run. But `381dfe34` could not carry what `c7ffe71` had, and [any overload stopped it for good](../saturated-clusters.md).

Fifteen 8-core machines ran 40 nodes each, in three sites with the regional links and 0.1% loss. Four more sent the load, and one recorded 400 operations a second for the checker. The two clusters took 57 and 75 core-hours.
Tunnels took a tenth of the servers' time. At any moment one or two machines were losing 20 to 60% of theirs to the host, so a slow machine was part of every run. Clients gave a node up after 2 s, and sent their requests to others.
Reads are quorum reads unless a row says otherwise. The drafts of `840574c6` were built without LTO. Founding took 45 s at `381dfe34` and 32 to 43 s later, against a target of 30.

| Build | Run | What happened | Carts read back | The recorder's saved writes; those unanswered after 5 s or refused |
|---|---|---|--:|--:|
| `381dfe34` | 90,000 a second, no fault | 65% busy. One slow machine began to make holders, and 45 s later nothing was answered. Still 99% busy 110 s after the load had stopped. After a power cut of all, it settled in 100 s | none | 22,303; 705 |
| `381dfe34` | 30,000 a second, a power cut, a 60 s outage | The power cut passed. The cut-off side stopped within 10 s, and the others within 10 s of the heal. The carts were read after a power cut of all | 600,000 | 33,875; 477 |
| `381dfe34` | A closed loop of 60,000 keyed writes | Stopped within 3 s | none | |
| First draft | The same | 187,000 a second, with a p99 of 1.2 s | 1.9 million | |
| First draft | 90,000 a second, and 375,000 keyed writes more for 20 s | See below | 3.6 million | 13,132; 64 |
| First draft | 60,000 a second, a power cut, a 60 s outage, a join and a leave, and 5,000 writes a second to a hot cart | The cut-off side fell behind. From 30 s after the heal the first generator had 40% of its rate. The hot cart's row reached 253 KB and its context 118 KB, and nodes sent each other 1.1 GB/s. It took a power cut of all to end that | none ¹ | 25,469; 572 |
| Second draft | 30,000 a second, with the same faults but a 40 s outage, and 1,000 writes a second to the hot cart | See below | 600,000, but not the hot one | 24,585; 62 |
| Second draft, local reads | 90,000 a second, and the flood | One generator was behind before the flood. Read p99 was 20 s a minute after it, and 1.25 million of the usual requests went unanswered | 3.5 million | 9,962; 117 |

¹ The audit gave up while we restarted the nodes.

The checker found no other anomaly, and every owner's final copy of its keys agreed. Every cart that was read back was right at its first read, so none needed the audit's patience for hints.
The floods' carts were read at once, while the cluster was still overloaded. But the floods made at most 140 hints, where `c7ffe71` had 2.4 million. Reads beside many hints, up to 226,000, were checked only by the load and the recorder in the outages.

| The flood, quorum reads. Seconds from its start | -30 to 0 | 0 to 20 | 20 to 40 | 40 to 60 | 60 to 80 | 80 to 90 |
|---|--:|--:|--:|--:|--:|--:|
| Read p99, s | 2.0 | 60 | 66 | 50 | 35 | 21 |
| Median read, s | 0.05 | 46 | 29 | 7.6 | 0.08 | 0.07 |

These are of the worst data center, and include the generators' backlog. All of the usual load was answered. The generators could send only 3.0 million of the flood's 7.5 million writes, and 2.4 million were answered.

| 30,000 a second, second draft | Steady | Power cut | Outage's first 10 s | Its rest | Heal | Join and leave | Hot cart |
|---|--:|--:|--:|--:|--:|--:|--:|
| Read p99, ms | 88 | 2,228 | 1,794 | 213 | 371 | 541 | 10,945 |
| Write p99, ms | 119 | 399 | 1,917 | 330 | 473 | 664 | 12,452 |

The 125,000 hints were gone within 16 s of the heal, which took 3,650 handshakes, and the leave took 6 s. The hot cart was served for 10 s and then fell to a few requests a second. 3,692 other requests went unanswered.

**What members add.** Idle, 600 nodes took 15 cores with their tunnels. At 30,000 operations a second they took 70, and at 90,000 they took 93, since a node with 50 requests a second shares no packet and no sync between them.
So these machines say nothing of the cost at the target's rate, and no window kept 50 ms in every data center.

**What the next runs would take.** These are estimates, from the 42 nodes [above](#the-number), which needed a machine's second for 6,200 to 8,600 operations, and from 20 to 30 µs an operation in a generator, trebled for its tunnel.

| Run | Servers | Load | With set-up | Core-hours |
|---|---|---|---|--:|
| 60 nodes at 11,667 each, through a 20-minute outage and ten minutes more | 30 machines of 8 cores | 7 of 8 cores | 36 minutes | 180 |
| 600 nodes at that rate | 200 of 8 cores, which leaves a quarter to spare in the outage | 55 of 8 cores | 40 minutes | 1,360 |

The second is not worth its machines while a hot cart stalls a large cluster.
