# Rejoin: cut off for 1200 s

    bench/scenario rejoin --cut --after 120 --node-arg=--log-level=debug --save journal/results/rejoin-cut

| | Measured | Target | |
|---|---|---|---|
| Operations a second for each node | 11668 | 11,667 | met |
| Shoppers: wrong / refused / unanswered | 0 / 0 / 0 of 142082217 | 0 / 0 / 0 | met |
| Worst window's read / write p99 before | 31 / 35 ms | 50 / 100 ms | met |
| Worst window's read / write p99 in the outage | 63 / 142 ms | 50 / 100 ms | **missed** |
| Worst window's read / write p99 after it | 104 / 109 ms | 50 / 100 ms | **missed** |
| Replicas agree after | 72 s | 600 s | met |
| Carts of the outage whose copies differ at the end | 0 of 150514 | 0 | met |
| Writes in the outage / carts they changed / hints | 36000000 / 602056 / 1339216 | | |
| Background bytes until then, over the stored size of those carts | 249 MB / 89 MB = 2.80 | 3 | met |
| Background traffic on the busiest link | 2.2 MB/s | 20 MB/s | met |
| The largest node's memory, halfway through the outage and at its end | 231 MB with 1152358 hints in all; 238 MB with 1339216 hints in all | | |
| Anomalies that the history checker found | 0 in 263766 operations | 0 | met |

![The run over time](rejoin-cut.svg)

```text
Shoppers
                               whole run   worst 10 s window
latency, ms          p50     p99   p99.9         p99   p99.9
central    read      1.1    22.4    42.0       104.4   172.0
           write     1.8    27.1    54.8       108.5   179.2
east       read     33.3    39.4    72.2        66.0    92.2
           write    36.4    44.0    80.9       142.3   186.4
west       read     33.3    39.2    72.2        64.5   101.9
           write    36.4    43.5    80.4       133.1   180.2
all        read     32.1    38.7    71.2       104.4   172.0
           write    34.6    42.8    79.4       142.3   186.4

reads: 101483562 checked, 22.9% of them exactly; 32462946 degraded; 5.7 lines each
writes: 40598655, 30.0% with a context; 12985647 degraded
own add missed: 0 of 61412526 reads
audit: 603000 carts right, 79.38% of them checked exactly
wrong: 0, refused: 0, unanswered: 0
worst window p99: read 104.4 ms, write 142.3 ms
ops per second: 105013 (over 1350 s, seed 2056884348)
server cores busy: 5.10
ops per server CPU-second: 20605
```
