# Rejoin: powered off for 40 s, every write to a new key

    bench/scenario rejoin --new-keys --rate 70000 --link-cap 10 --before 10 --outage 40 --after 40 --save journal/results/rejoin-new-keys

| | Measured | Target | |
|---|---|---|---|
| Operations a second for each node | 7777 | 11,667 | **missed** |
| Shoppers: wrong / refused / unanswered | 0 / 0 / 0 of 6509935 | 0 / 0 / 0 | met |
| Worst window's read / write p99 before | 27 / 32 ms | 50 / 100 ms | met |
| Worst window's read / write p99 in the outage | 44 / 51 ms | 50 / 100 ms | met |
| Worst window's read / write p99 after it | 48 / 55 ms | 50 / 100 ms | met |
| Replicas agree after | 35 s | 600 s | met |
| Carts of the outage whose copies differ at the end | 0 of 160079 | 0 | met |
| Writes in the outage / carts they changed / hints | 800000 / 800394 / 800871 | | |
| Background bytes until then, over the stored size of those carts | 98 MB / 40 MB = 2.42 | 3 | met |
| At that rate, 10 million keys a node take | 22 min | 120 min | met |
| Background traffic on the busiest link | 4.0 MB/s | 10 MB/s | met |
| The largest node's memory, halfway through the outage and at its end | 215 MB with 401206 hints in all; 247 MB with 800871 hints in all | | |
| Anomalies that the history checker found | 0 in 28986 operations | 0 | met |

![The run over time](rejoin-new-keys.svg)

```text
Shoppers
                               whole run   worst 10 s window
latency, ms          p50     p99   p99.9         p99   p99.9
central    read     18.0    36.1    58.1        40.4    74.8
           write    21.8    41.5    66.6        48.1    94.7
east       read     33.0    42.5    71.7        46.6    73.7
           write    36.1    48.4    78.8        54.0    86.0
west       read     33.0    43.0    71.7        48.4    76.3
           write    36.1    48.6    78.8        54.8    89.1
all        read     32.3    42.2    71.2        48.4    76.3
           write    35.1    47.9    78.3        54.8    94.7

failed over: 805 requests, median 72 ms, longest 102 ms
reads: 4649606 checked, 99.7% of them exactly; 0 degraded; 1.0 lines each
writes: 1860329, 0.0% with a context; 0 degraded
own add missed: 0 of 4638415 reads
audit: 1860329 carts right, 99.99% of them checked exactly
wrong: 0, refused: 0, unanswered: 0
worst window p99: read 48.4 ms, write 54.8 ms
ops per second: 69995 (over 90 s, seed 4046941698)
server cores busy: 4.58
ops per server CPU-second: 15278
```
