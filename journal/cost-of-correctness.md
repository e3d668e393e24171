# What holding through slowness, identity and size cost

2027-01-04. **22 to 24% fewer operations per CPU-second than 0.1, and no single cause.** We accepted it, because right answers come before speed.

`bench/holiday --driver pipelined --connections 1 --threads 6 --warm-up 3 --seconds 15` ran on an idle 32-core machine, old and new in turn, on
two occasions. Compare only within one. No answer was wrong or refused.

| Commit | Operations per server CPU-second, three runs | Worst window's read p99 |
|---|---|---|
| 71258fb (0.1) | 22,323; 22,861; 21,300 | 53.5 to 54.5 ms |
| ea1b723 | 17,806; 17,399; 17,118 | 55.3 to 56.3 ms |
| 71258fb, the second time | 26,339; 27,018; 26,685 | 53.5 ms |
| 093fe61 | 20,270; 21,049; 20,410 | 53.8 to 54.5 ms |

The largest node's memory rose from about 151 to 174 MiB.

We expected to find one culprit, most likely the keyed hashes. A profile showed none. The cost is spread over the
[write buffer](cold-reads.md)'s ordered map, building [contexts](assignments.md) and labels, the [envelope](incarnations.md) on every message,
[SipHash](keyed-hashes.md), and the API's [memory budgets](client-memory.md). We have not yet tried to win any of it back.

The other figures in `docs/results/` are 0.1's, and each names its commit.
