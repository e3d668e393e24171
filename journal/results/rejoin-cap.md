# Rejoin: powered off for 20 s, every write to a new key

    bench/scenario rejoin --new-keys --link-cap 0.3 --rate 20000 --partitions 1024 --before 2 --outage 20 --after 20 --unpinned --save journal/results/rejoin-cap

| | Measured | Target | |
|---|---|---|---|
| Operations a second for each node | 2221 | 11,667 | **missed** |
| Shoppers: wrong / refused / unanswered | 0 / 0 / 0 of 899643 | 0 / 0 / 0 | met |
| Worst window's read / write p99 before | 63 / 65 ms | 50 / 100 ms | **missed** |
| Worst window's read / write p99 in the outage | 63 / 73 ms | 50 / 100 ms | **missed** |
| Worst window's read / write p99 after it | 62 / 68 ms | 50 / 100 ms | **missed** |
| Replicas agree after | 60 s (the traffic had ended) | 600 s | met |
| Carts of the outage whose copies differ at the end | 0 of 114522 | 0 | met |
| Writes in the outage / carts they changed / hints | 114285 / 114522 / 115061 | | |
| Background bytes until then, over the stored size of those carts | 16 MB / 5.78 MB = 2.76 | 3 | met |
| At that rate, 10 million keys a node take | 262 min | 120 min | **missed** |
| Background traffic on the busiest link | 0.2 MB/s | 0.3 MB/s | met |
| The largest node's memory, halfway through the outage and at its end | 52 MB with 57443 hints in all; 70 MB with 115061 hints in all | | |
| Anomalies that the history checker found | 0 in 22730 operations | 0 | met |

![The run over time](rejoin-cap.svg)

```text
Shoppers
                               whole run   worst 10 s window
latency, ms          p50     p99   p99.9         p99   p99.9
central    read     24.6    38.9    67.1        47.9    78.8
           write    27.4    44.5    75.8        56.8    95.7
east       read     34.0    58.1    81.4        62.0    88.6
           write    37.6    67.1    92.7        72.7    98.3
west       read     34.0    60.7    79.9        63.0    84.0
           write    37.6    65.5    90.1        70.1    96.3
all        read     33.5    57.6    79.9        63.0    88.6
           write    36.9    64.8    90.6        72.7    98.3

failed over: 128 requests, median 67 ms, longest 86 ms
reads: 642502 checked, 99.5% of them exactly; 0 degraded; 1.0 lines each
writes: 257141, 0.0% with a context; 0 degraded
own add missed: 0 of 639425 reads
audit: 257141 carts right, 99.98% of them checked exactly
wrong: 0, refused: 0, unanswered: 0
worst window p99: read 63.0 ms, write 72.7 ms
ops per second: 19985 (over 42 s, seed 1885029072)
server cores busy: 1.60
ops per server CPU-second: 12477
```
