# Past runs

[The manual](../../docs/results.md) has the current figures, and [the page before](before-0-4.md) those that it had until release 0.4.0.

**Most figures in this folder were measured on version 0.1 (`71258fb`) or just before it, and have not been repeated.**
The store has changed a great deal since: it [lost a quarter](../cost-of-correctness.md) of its speed, and has [won some back](cost.md). So
read each figure as a fact about the commit beside it. The targets are in [the contract](../starting-design.md), and misses are
in bold. No benchmark below gave a wrong answer or lost a saved write, but for the overload of 600 nodes, whose audit found 316 carts wrong while hints drained.

[The checks of the promises](promise-checks.md), which inject faults, did find wrong answers. They have a page of their own, and so have [what the fixes cost](cost-of-the-fixes.md) and [routine changes under load](routine-changes.md).

## Since version 0.1

| What | Result | Commit | Details |
|---|---|---|---|
| A data center cut off or killed for 60 s | At 1,500 operations a second a node, **one run in three** kept every limit. At 11,667, read p99 **21 s** | `a7ae858e` | [Through an outage](through-an-outage.md) |
| The holiday workload with local reads, which were then the default | 31,075 operations per server CPU-second (23,875–31,635); read p99 4.2 to 4.7 ms, write p99 72 to 73 ms. In alternate runs `e889645` did 22,379 (21,226–22,753), with 49 to 52 ms and 35 to 36 ms | `ccc02c7` | Four runs each of the README's command, on an idle 32-core machine |
| 600 nodes with local reads, through a power cut and a split | Nothing lost, wrong or refused; worst read p99 **77 and 61 ms** in two runs, and **229 and 126 ms** for the hot cart | `c52b871`, `c7ffe71` | [Fleet](fleet.md#600-nodes-with-local-reads) |
| A million simulated clusters with faults, half of them with leases | No write lost or doubled, and no wrong answer; **28 runs failed** other checks | `c7ffe71` | [Simulation](simulation.md) |
| Pauses, kills, cuts, slow and wiped disks, joins and replacements on 3 to 21 nodes with leases, judged by an independent checker | In 3.3 million operations, no saved write lost and no stale read that was not degraded. It found a fault in `PERSIST`, since fixed, and **a removed item that came back** after a disk was destroyed | `c52b871`, `c7ffe71` | [Known defects](../../docs/known-issues.md#refusals-and-delays) |
| The holiday workload with local reads, and the comparison with Redis | 28,621 operations per server CPU-second (27,342–33,341); read p99 4.3 ms; **0.24** of Redis's operations per CPU-second when pipelined | `484112e` | [Cost](cost.md) |
| The holiday workload at 105,000 operations a second, with replies in order | 22,075 operations per server CPU-second (21,538–22,618); read p99 **50 to 52 ms**. In alternate runs `0442714` did 20,567 (20,033–20,871), with 54 to 55 ms | `3090d3c` | Four runs each of the README's command, on an idle 32-core machine |
| 975,000 simulated clusters with faults | No write lost or doubled, and no wrong answer; **64 runs failed** other checks | `f545928` | [Simulation](simulation.md) |
| Kills, pauses, splits, old and empty disks, joins and leaves on 9 and 24 nodes, judged by an independent checker | None of 209,000 writes lost or refused; **618 took over 2 s**, on an overloaded machine | `f545928` | [Known defects](../../docs/known-issues.md#refusals-and-delays) |
| Faults on real processes, judged by an independent checker | No wrong answer in 748,000 operations; **some were late or refused** | `b1bd6d2` to `dd3156f` | [Journal](../fault-runs.md#an-independent-recorder) |
| 600 nodes through a power cut and a split | Nothing lost, wrong or refused; packets peaked at 1.19 times steady; read p99 up to **60 ms**, and 40 ms at the rejoin | `5fd340a` | [Fleet](fleet.md#600-nodes-at-a-rejoin) |
| 600 nodes offered twice the writes that saturate them | **Not back within its limits** 60 s after the excess stopped | `c7ffe71` | [Fleet](fleet.md#overload-with-admission) |

## Version 0.1 and earlier

Unless a row says otherwise, the timed runs used the load generator's `multiplexed` client, which took replies in any
order. No stock Redis client can do that, and it flattered latency under packet loss, so it has been removed.

| What | Result | Commit | Details |
|---|---|---|---|
| Against Cassandra 5, on three nodes | 11.5 times its operations per CPU-second, or 6.9 times its best run elsewhere | `bc8e6d5` | [Speed](speed.md#against-cassandra) |
| 17,500 operations a second a core, with replies in order | 27,463 operations per CPU-second (24,707–29,592); read p99 35, 37 and **823 ms** in three runs | `1b83ed2` | [Speed](speed.md#the-holiday-workload-first-version-and-last) |
| HTTP, at 105,000 operations a second | 17,313 operations per CPU-second (15,650–20,149); read p99 31 to **340 ms** | `1b83ed2` | [Speed](speed.md#the-holiday-workload-first-version-and-last) |
| A node killed | No write failed; read p99 37 ms, even at 1% loss | `2ff4509`, `2a76ade` | [Speed](speed.md#a-node-is-killed-or-paused) |
| A node paused | No write failed; read p99 38 ms if its clients give up after 250 ms, and **152 to 668 ms** if after 2 s | `1b83ed2` | [Speed](speed.md#a-node-is-killed-or-paused) |
| Continental links, N = 6 | Read p99 14 ms, with 0.35% of reads missing the shopper's own add; or 42 ms and none, with session tokens | `b87e14f`, `2a76ade` | [Speed](speed.md#continental-links-n6) |
| Twice the load that saturates the cluster | Kept 93% or more of the peak rate, in five runs | `edb7bec` | [Speed](speed.md#overload) |
| A data center off, or cut off, for 20 minutes | Nothing refused; replicas agreed in 39 and 72 s; read p99 **88 and 104 ms** | `1b83ed2` | [Scenarios](scenarios.md#a-data-center-rejoins) |
| One cart taking 5,000 writes a second, on 30 nodes | Context under 1.5 KB, or 2.7 KB with ever-new items; read p99 **75 and 113 ms** | `bc8e6d5` | [Scenarios](scenarios.md#a-hot-cart) |
| Nodes joining and leaving | Nothing refused; moved 1.19 to **1.33** times the bytes needed; read p99 **104 ms** | `bc8e6d5` | [Scenarios](scenarios.md#churn) |
| Repair of one cart in a thousand | Sent 2.81 times their size | `85a8340` | [Scenarios](scenarios.md#repair) |
| 100,000 concurrent puts to one object, over HTTP | All kept, and the last cost as much as the first | `b87e14f` | [Hot object](hot-object.md) |
| 20 GB of carts in 2 GiB of memory | Read p99 10 ms while compacting, and up to **78 ms** when cold; served **5.4 s** after a kill | `bc8e6d5` | [Larger than memory](larger-than-memory.md) |
| Power cuts on nine machines | No anomaly in 416,000 saved writes; the control without fsync had 4,869 | `bc8e6d5`, `1b83ed2` | [Fleet](fleet.md#power-cuts) |
| 600 nodes on 102 machines, through a 20-minute cut, with replies in order | Nothing lost; **0.06% refused**, read p99 **3.6 s**, and the two hottest carts **stalled** | `03270f7` | [Fleet](fleet.md#the-long-run) |
| Every kind of fault on real processes, over HTTP | No anomaly in 385,000 operations | `bc8e6d5` | [Report](faults.md) |

[Other workloads through a cut](other-workloads.md) has idempotency keys, HTTP, a shop's own commands and a higher rate. [What each feature costs](features.md) has one run of every kind of request.

## Not measured

- The target's full load. The most that 600 nodes have been driven at is 13% of it, and no node has held 50 GB.
- A power cut on a real drive with its own write cache.
- An upgrade from one version to another.

## Repeating a result

Each page gives its commands. `bench/holiday`, `bench/scenario`, `bench/versus-redis` and `bench/versus-cassandra` build Cartwheel and start a
cluster on this machine, and [bench/fleet](../../bench/fleet/README.md) covers many machines. To compare two commits,
alternate them on an idle machine: the same commit's figure has varied by 20% from one occasion to another.
