# Churn: 30 changes an hour, then ten at once

    bench/scenario churn --unpinned --save journal/results/churn

| | Measured | Target | |
|---|---|---|---|
| Bytes sent over bytes that changed owner: join and leave (62 s) | 390 MB / 326 MB = 1.20 | 1.2 | met |
| ... rows fetched by nodes that gained no partition | 119, beside 2533981 moved | under 1% | met |
| Bytes sent over bytes that changed owner: join and crash (98 s) | 480 MB / 403 MB = 1.19 | 1.2 | met |
| ... rows fetched by nodes that gained no partition | 198, beside 3108487 moved | under 1% | met |
| Bytes sent over bytes that changed owner: leave and interrupted join (75 s) | 448 MB / 359 MB = 1.25 | 1.2 | **missed** |
| ... rows fetched by nodes that gained no partition | 56, beside 2759680 moved | under 1% | met |
| Bytes sent over bytes that changed owner: ten at once (118 s) | 1770 MB / 1326 MB = 1.33 | 1.2 | **missed** |
| ... rows fetched by nodes that gained no partition | 0, beside 10148382 moved | under 1% | met |
| The same over the whole run, with the repair between rounds | 3094 MB / 2415 MB = 1.28 | | |
| Shoppers: wrong / refused / unanswered | 0 / 0 / 0 of 85889852 | 0 / 0 / 0 | met |
| Cold carts that read as they were written | 5400000 | 5400000 | met |
| Worst window's read / write p99 in the rounds | 88 / 73 ms | 50 / 100 ms | **missed** |
| Worst window's read / write p99 in the burst | 104 / 97 ms | 50 / 100 ms | **missed** |
| Anomalies that the history checker found | 0 in 174988 operations | 0 | met |

![The run over time](churn.svg)

```text
Shoppers
                               whole run   worst 10 s window
latency, ms          p50     p99   p99.9         p99   p99.9
central    read     17.8    39.4    65.3        77.3   108.5
           write    21.0    41.5    65.5        71.7   109.6
east       read     17.5    45.6    78.3       103.9   184.3
           write    20.9    47.4    69.6        96.8   183.3
west       read     25.6    49.4    81.9        94.2   128.5
           write    29.1    49.2    73.2        87.6   132.1
all        read     18.9    45.1    77.3       103.9   184.3
           write    22.7    46.8    69.6        96.8   183.3

failed over: 1368 requests, median 94 ms, longest 179 ms
reads: 61349668 checked, 49.6% of them exactly; 3166581 degraded; 5.8 lines each
writes: 24540184, 30.0% with a context; 1265929 degraded
own add missed: 0 of 52362156 reads
audit: 603000 carts right, 93.24% of them checked exactly
wrong: 0, refused: 0, unanswered: 0
worst window p99: read 103.9 ms, write 96.8 ms
ops per second: 105001 (over 815 s, seed 1083619061)
server cores busy: 7.22
ops per server CPU-second: 14551
```
