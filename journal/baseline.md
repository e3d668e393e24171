---
topic: Speed and scale
summary: "fewer loop turns and fsyncs gained about 40%, and cheaper decoding gained nothing."
---

# What made version 0.1 faster than the first complete version

*2027-01-04. Status: historical. The figures are version 0.1's; [later fixes cost a quarter of its
speed](cost-of-correctness.md).*

**Decision.** We kept three changes that make a node do fewer loop turns and fewer fsyncs for the same work. Together
they raised throughput at the target's peak rate from about 18,500 to 25,400 operations per server CPU-second. Making
decoding cheaper, which we tried first, gained nothing on this workload.

## The baseline

Commit `a3a9eff` was the first version that did the whole job. On the [holiday
workload](starting-design.md#1-the-job-the-measure-and-the-target) it kept eight to nine of its nine cores busy at either
rate below, because it batched work only when it fell behind.

| Operations per server CPU-second | At 157,500 a second | At 105,000 a second |
|---|--:|--:|
| `a3a9eff` | 18,500 | 12,700 |
| `2ff4509`, with the same client | 25,400 | 23,700 |
| `2ff4509`, with replies in any order | 29,000 | 23,900 |

[The results](results/speed.md) list the runs of the final comparison.

## The steps

These runs used `bench/holiday --rate 157500 --driver pipelined` on a quiet machine. Figures are the median and range of
three runs.

| Commit | What changed | Operations per CPU-second | Worst read p99, ms |
|---|---|---|---|
| `a3a9eff` | The baseline | 18,229 (18,114–18,291) | 309 (238–379) |
| `d2ba602` | A hot row is decoded once, and names stay encoded | 17,973 (17,787–18,191) | 222 (141–1,475) |
| `974c8a8` | The three changes below (one run) | 25,267 | 38 |
| `974c8a8` | The same, with four connections (one run) | 31,355 | 50 |
| `a3a9eff` | The baseline again, in 10 s runs that alternated with the next row | 18,507 (18,282–18,802) | 47 (37–53) |
| `2ff4509` | | 25,402 (24,469–32,314) | 36 (35–39) |

The baseline's p99 was far better the second time. Those runs were only one window long, and the baseline has no CPU to
spare at this rate, so we trust the worse figures.

Three changes lie between `d2ba602` and `974c8a8`. On the quiet machine we timed only their sum, about 40%. Each was
timed alone on a busy machine:

- [Waiting briefly so that work is batched](gathering.md) (`b65b1f7`) went from 16,000–25,000 operations per CPU-second
  to about 30,000, at 105,000 a second.
- [Our own log and write buffer](storage-engine.md) (`b854e07`) about halved the CPU for each rewritten row.
- [A queue in place of a future for each Redis command](redis-pipelines.md) (`7145405`) gained 18 to 25% on three nodes.

The price is median latency. At 105,000 a second, reads went from 15.6–17.4 ms to 17.8–18.0 ms, and writes from
16.9–19.7 ms to 21.1–21.6 ms.

No commit from `974c8a8` to version 0.1 moved the median with a pipelined client. Those commits dealt with
[overload](admission.md), [cluster size](fleet.md) and bugs.

## Replies in any order

Fewer connections batch better, but the Redis protocol answers in order, so one lost datagram delays every reply behind
it. At `974c8a8`, killing a node at 105,000 operations a second gave one data center a read p99 of 54.8 ms. Commit
`bc31c2b` added `CLIENT UNORDERED`, and with one connection the same fault gave 36 ms. No stock client can use that
mode, and clients that need replies in order were not timed again under that fault.

The mode has since been removed, because figures taken with it described no real client. It was last at commit `e889645`.

## Wrong guess

**That decoding rows was the main cost.** Commit `d2ba602` gained nothing above, because the system calls of each loop
turn dominated. It helps only when turns are full. On three nodes with the workload used against Cassandra, the median
rose from 29,060 (19,040–29,912) to 31,963 (21,109–32,874) operations per CPU-second.

## What was left

- [The slowest requests](slow-requests.md) and [HTTP](http-shortcut.md) have their own entries.
- A node that was given four cores used little more than one, so more cores call for more nodes.
- Full turns give 47,600 operations per CPU-second, so at the target rate about two fifths of the CPU still went on
  small batches.
