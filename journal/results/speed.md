# Speed, and latency while nodes fail

*These runs are from version 0.1 or earlier. See [where the results stand](README.md).*

Virtual machines that ran nothing else: 32 AMD EPYC cores, 125 GiB and one ext4 disk. Nodes and load share it, on separate
cores, and the nodes simulate the links' delay and loss. Syncing and peer encryption were on, and every answer was checked.
**No answer was wrong and no request was refused in any run here.** Every run is listed, and misses are in bold.

The commit is `1b83ed2` unless another is named; the one later change to the store acts only after a pause. Times are in ms. A p99 is that of the
worst 10 s in the worst data center, unless it says "whole run". Most runs are short, so they say little about compaction: [the long runs](scenarios.md) had worse windows.

## Against Cassandra

    bench/versus-cassandra                                          # bc8e6d5; we ran RUNS=1 three times
    DRIVERS="pipelined unpipelined http" bench/versus-cassandra     # the other clients

Three nodes of four cores, no link delay, a million carts and 1,024 requests in flight. The two ran in turn.

| | Operations per server CPU-second | Operations a second | Read p99, whole run | Write p99, whole run |
|---|---|---|---|---|
| Cassandra 5 | 3,388; 3,322; 3,169 | 35,698; 34,998; 33,206 | 83; 80; 85 | 77; 75; 79 |
| Cartwheel | 38,192; 36,080; 40,880 | 130,314; 116,098; 139,701 | 19; 18; 17 | 19; 19; 17 |
| Pipelined, in order, one connection | 35,006 | 110,200 | 20 | 20 |
| Unpipelined | 22,259 | 71,852 | 50 | 50 |
| HTTP, before [its shortcut](../http-shortcut.md) | 18,943 | 60,141 | 54 | 49 |

**The ratio is 11.5**, with a lower p99. The target was 5, and the goal 10. At `b87e14f` it was 12.16 (40,118 against 3,299). Cassandra did worse here
than the 5,517 that it once reached with this tuning, and we do not know why; against that figure the ratio is 6.9. Per machine the gap is 3.7, because
a Cartwheel node used little more than one of its four cores. The last three rows are single runs of 10 s, at `b87e14f`.

## The holiday workload: first version and last

    bench/holiday --threads 6 --warm-up 3 --seconds 10 --rate RATE --driver DRIVER

Nine one-core nodes, regional links, 0.1% loss. The baseline, `a3a9eff`, and the last ran alternately.

| Rate | | Operations per server CPU-second | Read p99 (50) | Write p99 (100) |
|---|---|---|---|---|
| 157,500 | Baseline, pipelined | 18,739; 18,019; 18,309 | **52; 1,147; 93** | 50; **1,114**; 96 |
| | Last, pipelined | 27,463; 24,707; 29,592 | 35; **823**; 37 | 37; **758**; 37 |
| | Last, multiplexed | 25,766; 31,791; 28,861 | 35; 31; 31 | 40; 35; 35 |
| 105,000 | Baseline, pipelined | 12,961; 12,741; 12,867 | 34; **545**; 40 | 34; **541**; 38 |
| | Last, pipelined | 19,741; 21,542; 23,421 | 35; **283**; 34 | 36; **283**; 35 |
| | Baseline, HTTP | not read | **2,621; 506; 578** | **155; 122; 239** |
| | Last, HTTP | 15,650; 20,149; 17,313 | **340**; 31; **227** | **123**; 35; 96 |

The target of 17,500 a second for each provisioned core is met. With the same client the medians rose 1.50 times at that rate
and 1.67 times at 105,000. It cost up to 2 ms of median read latency and 2 to 4 of write: see [the journal](../baseline.md).
The second pipelined runs of both versions were slow, one after the other, while the host kept the machine waiting for CPU. We suspect the
machine, but cannot show it.

**HTTP does not reliably hold the limits at this rate.** It needs a connection for each request in flight, and the load generator can run out of its
20,000 files. That spoilt its reading of the baseline's CPU time, and ended one run with a node killed; the other two had reads of **91 and 582 ms**. Held to
`--connections 128`, writes took 36 or 37 ms, and reads **126 to 1,983**, which we take to be their wait for a connection.

A closed loop at `2ff4509` (`--in-flight 8192`, one run) did 371,427 a second, or 41,270 a core, at 47,632 per CPU-second and p99s of 36 and 40.
That is a floor for saturation, as the cores were 87% busy. It is also an easier load, since it slows down when the cluster does.

## A node is killed or paused

    bench/holiday --threads 6 --warm-up 3 --fault kill --loss 0.001       # or pause; 105,000 a second

The node is out for the middle 10 s of 30. No write failed in any run. The percentiles are for requests to live
coordinators, and the last column is for the requests that had gone to the lost node.

| | Loss | Commit | Read p99 (50) | Read p99.9 | Write p99 (100) | Its own clients wait: median, longest |
|---|---|---|---|---|---|---|
| Kill | 0 | `2ff4509` | 37 | 64 | 47 | 57, 111 |
| | 0.1% | `2ff4509` | 36 | 65 | 48 | 58, 115 |
| | 1% | `2a76ade` | 37; 37; 38 | 65; 65; 66 | 47; 48; 49 | 64, 181 |
| Pause, clients wait 250 ms (`--timeout-ms 250`) | 0.1% | | 39; 38; 38 | | 55; 50; 48 | 211, 434 |
| Pause, clients wait 2 s, the default | 0.1% | | **668; 541; 152** | | **672; 549; 159** | 1,311, 2,146 |
| | 0 | `2ff4509` | **113** | 272 | **120** | 1,196, 2,146 |
| | 1% | `2ff4509` | **198** | 291 | **207** | 1,196, 2,195 |

**A pause misses the target if its clients are patient.** After two seconds they hand 23,000 to 37,000 requests to its two neighbours at once, and fresh
ones queue behind those. [The journal](../slow-requests.md#a-pause) has what was tried.

## Continental links, N=6

    bench/holiday --threads 6 --warm-up 3 --seconds 10 --links continental --replicas-per-dc 2

| 105,000 a second | Commit | Read p99 (50) | Write p99 (100) | Reads that missed the shopper's own add |
|---|---|---|---|---|
| Plain, 20 s, beside another cluster | `b87e14f` | 14 | 70 | 4,480 of 1,266,181 (0.35%) |
| With `--after` | `2a76ade` | 42; 41; 42 | 15; 14; 18 | 0 of 2,039,324 |

## Bytes between data centers

    bench/holiday --threads 6 --warm-up 3 --seconds 8 --rate 60000 --reads-per-write 1             # and 9; b87e14f

Requests cost 192.6 bytes an operation at one read to a write, and 132.7 at nine. That makes **118 bytes a read and 268 a write**,
for carts of six lines. Hedges, repair and gossip added under 2.

## Overload

These ran later, at `edb7bec` or just before, on twelve cores of a shared machine. [The journal](../convoys.md) has the detail.

`scripts/faults overload --seconds 20` kept 97%, 110%, 122%, 93% and 136% of its goodput at twice saturation; the target is 80%.
The figure at saturation is itself noisy, from 49,000 to 66,000 a second.

`bench/holiday --threads 3 --warm-up 3 --seconds 18 --rate 400000 --fault cut-dc` offers more than nine cores can do, and cuts a
data center off too. It answered 289,303, 327,921 and 346,896 a second, and in the end every request, refusing none. The excess
queues, so p99 was **13.3, 6.0 and 5.4 s**. Before convoys it answered 231,801 a second and left 167,247 unanswered or unsent.
