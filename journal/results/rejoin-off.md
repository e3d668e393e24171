# Rejoin: powered off for 1200 s

    bench/scenario rejoin --after 120 --node-arg=--log-level=debug --save journal/results/rejoin-off

| | Measured | Target | |
|---|---|---|---|
| Operations a second for each node | 11664 | 11,667 | met |
| Shoppers: wrong / refused / unanswered | 0 / 0 / 0 of 142035592 | 0 / 0 / 0 | met |
| Worst window's read / write p99 before | 31 / 36 ms | 50 / 100 ms | met |
| Worst window's read / write p99 in the outage | 73 / 147 ms | 50 / 100 ms | **missed** |
| Worst window's read / write p99 after it | 88 / 113 ms | 50 / 100 ms | **missed** |
| Replicas agree after | 39 s | 600 s | met |
| Carts of the outage whose copies differ at the end | 0 of 150518 | 0 | met |
| Writes in the outage / carts they changed / hints | 36000000 / 602072 / 741054 | | |
| Background bytes until then, over the stored size of those carts | 162 MB / 86 MB = 1.89 | 3 | met |
| Background traffic on the busiest link | 6.1 MB/s | 20 MB/s | met |
| The largest node's memory, halfway through the outage and at its end | 213 MB with 682420 hints in all; 210 MB with 741054 hints in all | | |
| Anomalies that the history checker found | 0 in 269171 operations | 0 | met |

![The run over time](rejoin-off.svg)

```text
Shoppers
                               whole run   worst 10 s window
latency, ms          p50     p99   p99.9         p99   p99.9
central    read     17.9    39.4    77.3        87.6    99.8
           write    21.4    42.8    88.1       100.9   154.6
east       read     34.0    43.8    73.7        72.7    91.6
           write    37.6    50.2    84.5       147.5   189.4
west       read     33.8    44.0    73.2        68.6   101.4
           write    37.4    49.7    84.0       146.4   188.4
all        read     33.8    43.8    73.7        87.6   101.4
           write    37.4    49.9    84.5       147.5   189.4

failed over: 2302 requests, median 94 ms, longest 137 ms
reads: 101459016 checked, 54.7% of them exactly; 0 degraded; 5.8 lines each
writes: 40576576, 30.0% with a context; 0 degraded
own add missed: 0 of 92407174 reads
audit: 603000 carts right, 99.89% of them checked exactly
wrong: 0, refused: 0, unanswered: 0
worst window p99: read 87.6 ms, write 147.5 ms
ops per second: 104978 (over 1350 s, seed 1356785491)
server cores busy: 4.20
ops per server CPU-second: 24982
```
