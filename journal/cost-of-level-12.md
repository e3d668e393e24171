# What the fixes of level 12 cost

*2027-01-09. Status: current.*

**Decision.** The fixes stay, though a cluster at the target's rate now has no slack.

**Method.** Nine one-core nodes on an otherwise idle machine of 32 cores, with regional links and 603,000 carts. `cartwheel bench --driver pipelined` ran for 120 s, with one data center cut off by nftables from second 21 to 81. `f7b26e7c` and `7f71fbe4` ran alternately, three times each. The figures are the worst 10 s of each run, less the cut-off side's first.

| | `f7b26e7c` | `7f71fbe4` |
|---|---|---|
| Holiday, 11,667 operations a second a node: read p99 | 4.9, 2.0, 1.1 s | 11.4, 17.2, 12.6 s |
| Write p99 | 2.4, 1.3, 0.6 s | 5.2, 9.3, 4.8 s |
| Read p99 before the cut | 0.35, 0.13, 0.52 s | 1.1, 2.1, 3.3 s |
| Kept up with the load | 3 of 3 | 2 of 3 |
| Shop, 2,500 a node: read p99 | 17.7, 7.9, 4.5 s | 3.7, 8.7, 10.2 s |
| Write p99 | 18.4, 8.2, 4.3 s | 3.9, 8.2, 9.3 s |
| Refused | 203, 86, 64 | 116, 95, 116 |

Nothing was wrong or unanswered in any run. Neither build holds the shop's rate through the cut, so those rows compare little.

**Where it goes.** All processes together took 3.7% more CPU time. A profile of three nodes showed no function that had gained over 0.3% of the samples, once inlining is allowed for. At the target's rate the nodes were already almost saturated, so we infer that a few percent become seconds of queue.
