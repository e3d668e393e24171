# The rate through an outage

*2027-01-08.* We looked for the highest rate at which every limit holds through a data center's outage and rejoin. The target is 11,667 operations a second a node.

**No rate that we tried passed every time.** At 1,500, the lowest, one of three runs passed both faults. No run had a wrong, refused or unanswered request.

## Method

Nine nodes of a release build, each pinned to one core, ran [the holiday workload](../../docs/results.md#method) on a virtual machine with 32 AMD EPYC cores that ran nothing else. The load had the other cores:

```sh
cartwheel bench --driver pipelined --json --rate $((9 * RATE)) --carts 603000 --threads 12 --warm-up 10 --seconds 120
```

From second 21 to second 81 the middle data center is out. In a *cut*, nftables drops its packets while it goes on serving. In a *kill*, its nodes are killed and then restarted. Each has a new cluster.

To pass, read p99 must be within 50 ms and write p99 within 100 ms, in every data center and every 10 s. The cut-off side's first 10 s has a limit of 2 s, and is left out of the worst figures but not out of the series.
The host has other tenants. *Wait* is how long the machine's cores waited for the host's, in all.

## The search, on `ceaa9b79`

Times are in ms, and runs are in order.

| Rate | Fault | Worst read p99 | Worst write p99 | Wait, s | Read p99 in each 10 s |
|--:|---|--:|--:|--:|---|
| 2,500 | Cut | **56** | 64 | 7.2 | 30 31 1622 41 40 41 40 40 56 34 40 32 |
| 1,500 | Cut | 47 | 45 | 8.7 | 29 29 1622 38 38 39 39 39 47 30 30 29 |
| 2,000 | Cut | 50 | 49 | 14.3 | 30 30 1606 39 39 39 39 39 50 30 32 32 |
| 2,000 | Kill | **69** | **102** | 8.4 | 29 29 42 41 40 41 41 41 46 33 31 69 |
| 1,500 | Kill | 41 | 49 | 0.5 | 28 29 41 40 40 40 40 40 41 28 28 29 |

## `a7ae858e` and `207d5b7c` in turn

The older commit ran only the cut, for want of time. Each commit's load came from its own `cartwheel bench`.

| Run | Commit | Rate | Fault | Worst read p99 | Worst write p99 | Wait, s | Read p99 in each 10 s |
|--:|---|--:|---|--:|--:|--:|---|
| 1 | `207d5b7c` | 1,500 | Cut | **95** | 78 | 0.5 | 34 35 63 53 54 48 57 51 95 49 49 48 |
| 1 | `a7ae858e` | 1,500 | Cut | 49 | 59 | 1.5 for both | 29 29 1597 38 39 39 38 38 49 29 29 28 |
| 1 | `a7ae858e` | 1,500 | Kill | 45 | 61 | | 29 29 41 40 40 40 40 40 45 29 29 29 |
| 2 | `207d5b7c` | 1,500 | Cut | **74** | 50 | 0.5 | 39 37 62 51 52 49 50 50 74 51 51 48 |
| 2 | `a7ae858e` | 1,500 | Cut | 49 | **167** | 69.6 for both | 28 29 1606 40 38 38 39 39 49 31 32 34 |
| 2 | `a7ae858e` | 1,500 | Kill | 42 | 54 | | 28 28 40 39 40 40 40 40 42 29 29 29 |
| 3 | `207d5b7c` | 1,500 | Cut | **71** | 55 | 1.0 | 39 34 63 52 49 54 54 48 71 51 50 49 |
| 3 | `a7ae858e` | 1,500 | Cut | **51** | 46 | 17.5 for all three | 29 29 1622 38 39 39 39 39 51 28 29 29 |
| 3 | `a7ae858e` | 1,500 | Kill | 48 | 61 | | 29 29 41 40 41 40 40 41 48 29 29 29 |
| 3 | `a7ae858e` | 11,667 | Cut | **20,709** | **12,976** | | 211 133 2056 367 120 93 82 158 2073 1647 15466 20709 |

## What the runs show

- At 1,500, the heal leaves reads no slack: 47 to 51 ms in four cuts, against about 39 during the outage.
- The write p99 of 167 ms came in the run with by far the longest wait. That may be its cause, but we did not show it, so it counts as a miss.
- Reads at the heal are faster than on `207d5b7c`. As the cut begins they are slower: 1.6 s, against 63 ms.
- At 11,667 the cluster fell behind the load, and reads were still getting slower when the run ended, 39 s after the heal.

We tried no rate under 1,500, and no kill at 11,667.

## Release 0.4.0

*2027-01-10.* These are all the runs of `0dfb1d66` that had ended, at 11,667 a node with seed 8467. They did not alternate with an older build. **One of them kept every limit.** None had a wrong, refused or unanswered request.

| Machine | Fault | Worst read p99 | Worst write p99 | Wait, s | Read p99 in each 10 s |
|---|---|--:|--:|--:|---|
| Idle | Cut | **53** | 76 | 281 | 34 35 1606 45 51 52 44 42 53 43 38 37 |
| Idle | Kill | **52** | 76 | 35 | 31 31 49 42 42 41 42 42 48 42 52 39 |
| Idle | Cut | 42 | 61 | 15 | 30 30 1606 39 38 38 38 38 39 35 37 34 |
| Another, with a busy host | Cut | **856** | **1,147** | about 110 | 66 68 1679 89 81 309 91 155 181 143 230 856 |
| The same | Kill | **7,668** | **3,719** | about 380 | 232 225 4850 7668 5800 261 475 311 344 565 428 373 |

On the second machine, a further cut had this series, and was stopped before its counts were read: 68 77 1630 76 112 84 108 76 233 166 270 107. Reads there were over 50 ms before any fault.

## With the work on heals, keys and hot carts

*2027-01-10.* Release 0.4.0 and `4aecb9ff` ran alternately at 11,667 a node, each with its own generator. No run had a wrong, refused or unanswered request.

| Run | Commit | Cut: worst read / write p99 | Killed: the same | Wait, s | CPU of nodes and load, s |
|--:|---|--:|--:|--:|--:|
| 1 | 0.4.0 | 41 / 60 | **5,734 / 4,489** | 281 | 2,042 |
| 1 | `4aecb9ff` | 43 / 62 | 48 / 73 | 58 | 2,129 |
| 2 | 0.4.0 | **57 / 140** | **57** / 78 | 60 | 2,002 |
| 2 | `4aecb9ff` | **57** / 79 | **344 / 214** | 20 | 2,234 |
| 3 | 0.4.0 | **81 / 106** | **63** / 86 | 1.3 | 2,146 |
| 3 | `4aecb9ff` | 41 / 61 | 50 / 75 | 1.3 | 2,128 |

[The new build's series](outage-p99.txt) are drawn in the README. Its heals took reads to 37, 46 and 40 ms, against 41, 38 and 81. The 344 ms came in a run whose reads were slow from the kill on, and was not traced.
**No run passed the whole check.** The new build's first run missed none of the figures above, so by elimination the cut-off side's first writes took over 2 s, [as has been seen before](../the-first-seconds-of-a-cut.md#what-is-known-of-that-miss). We did not print that figure. Its third may have missed by that, or by a fraction of a millisecond.

With an idempotency key on every write, 0.4.0 and `05c45472` went alternately through the cut. No answer was wrong or refused.

| Run | Commit | Worst read / write p99 | Unanswered | Wait, s | Read p99 in each 10 s |
|--:|---|--:|--:|--:|---|
| 1 | 0.4.0 | **68,682 / 66,585** | 2,135,571 | 209 | 47 51 6095 8585 37224 56099 68682 44302 48759 42992 33817 24642 |
| 1 | `05c45472` | **717 / 741** | 0 | 65 | 50 45 1720 42 43 43 42 51 717 68 54 38 |
| 2 | 0.4.0 | **58,720 / 52,429** | 265,289 | 0.4 | 55 58 2163 13631 31457 50856 58720 57410 50070 42729 33161 17564 |
| 2 | `05c45472` | **1,155 / 1,163** | 0 | 0.4 | 44 35 1745 45 50 47 46 44 1155 67 113 54 |
| 3 | 0.4.0 | **58,458 / 56,623** | 163,192 | 0.5 | 42 46 1933 4817 30147 52429 58458 56885 49545 41681 34079 24248 |
| 3 | `05c45472` | **1,262 / 705** | 0 | 2.2 | 35 46 1769 44 49 46 46 45 1262 117 167 139 |

No cut of eleven minutes was run on these builds.

An earlier build, `980fae6c` with a profile of its own, ran each of these once. It lacks later work on keys, on the door, and on the generator's HTTP connections.

| Workload | Fault | Worst read / write p99 | Read p99 in each 10 s |
|---|---|--:|---|
| Plain | Cut | 44 / 65 | 29 29 1712 38 38 38 38 40 44 37 33 33 |
| Plain | Killed | **51** / 75 | 29 29 40 40 40 40 40 40 51 39 39 30 |
| 17,500 a node | Cut | **79 / 252** | 33 33 3277 40 41 43 40 42 65 79 74 71 |
| HTTP | Cut | **2,359 / 305** | 53 43 2089 565 651 696 791 750 758 2359 1835 594 |
| Idempotency keys | Cut | **6,193 / 4,751** | 33 37 1720 44 45 47 46 46 6193 3523 47 45 |
| Idempotency keys | Killed | **17,957 / 10,682**, and fell behind | 35 36 72 89 88 153 823 2081 13959 17170 17957 12976 |
