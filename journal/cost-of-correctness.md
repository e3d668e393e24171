---
topic: Speed and scale
summary: "the fixes after version 0.1 cost 22 to 24% of its speed, with no single cause."
---

# What the fixes after version 0.1 cost

*2027-01-04. Status: historical. It measures `093fe61`; [the results page](results/README.md) says where speed
stands now.*

**Decision.** We accepted a loss of 22 to 24% of the operations per CPU-second, because right answers come before speed.
The loss came from the fixes for slow nodes, reverted and replaced processes, large carts and hostile clients, and it
has no single cause.

## The measurement

We ran `bench/holiday --driver pipelined --connections 1 --threads 6 --warm-up 3 --seconds 15` on an idle 32-core
machine, alternating old and new code, on two occasions. Figures are comparable only within one occasion. No answer was
wrong or refused.

| Occasion | Commit | Operations per server CPU-second: median (range) of three | Worst read p99, ms |
|---|---|---|---|
| First | `71258fb` (version 0.1) | 22,323 (21,300–22,861) | 53.5–54.5 |
| | `ea1b723` | 17,399 (17,118–17,806) | 55.3–56.3 |
| Second | `71258fb` | 26,685 (26,339–27,018) | 53.5 |
| | `093fe61` | 20,410 (20,270–21,049) | 53.8–54.5 |

The largest node's memory rose from about 151 MiB to 174 MiB.

## Wrong guess

**That there would be one culprit, most likely the keyed hashes.** A profile showed none. The cost is spread over the
[write buffer](cold-reads.md)'s ordered map, building [contexts](assignments.md) and labels, the
[envelope](incarnations.md) on every message, [SipHash](keyed-hashes.md), and the API's [memory
budgets](client-memory.md). At `093fe61` we had not tried to win any of it back.
