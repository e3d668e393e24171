# Rejoin: powered off for 40 s, every write to a new key, pacing off

    bench/scenario rejoin --new-keys --rate 70000 --no-pacing --before 10 --outage 40 --after 40 --save journal/results/rejoin-new-keys-unpaced

| | Measured | Target | |
|---|---|---|---|
| Operations a second for each node | 7782 | 11,667 | **missed** |
| Shoppers: wrong / refused / unanswered | 0 / 0 / 0 of 6513866 | 0 / 0 / 0 | met |
| Worst window's read / write p99 before | 27 / 32 ms | 50 / 100 ms | met |
| Worst window's read / write p99 in the outage | 61 / 53 ms | 50 / 100 ms | **missed** |
| Worst window's read / write p99 after it | 69 / 78 ms | 50 / 100 ms | **missed** |
| Replicas agree after | 23 s | 600 s | met |
| Carts of the outage whose copies differ at the end | 0 of 199952 | 0 | met |
| Writes in the outage / carts they changed / hints | 800000 / 799808 / 800312 | | |
| Background bytes until then, over the stored size of those carts | 91 MB / 40 MB = 2.26 | 3 | met |
| At that rate, 10 million keys a node take | 15 min | 120 min | met |
| Background traffic on the busiest link | 6.5 MB/s | | |
| The largest node's memory, halfway through the outage and at its end | 213 MB with 400068 hints in all; 259 MB with 800312 hints in all | | |
| Anomalies that the history checker found | 0 in 31070 operations | 0 | met |

![The run over time](rejoin-new-keys-unpaced.svg)

```text
Shoppers
                               whole run   worst 10 s window
latency, ms          p50     p99   p99.9         p99   p99.9
central    read     17.5    48.6    72.2        62.5    82.9
           write    21.1    54.8    89.1        74.2   152.6
east       read     32.5    46.8    72.7        68.6    85.0
           write    35.3    51.5    80.4        77.3    98.3
west       read     32.5    46.3    72.2        67.1    81.9
           write    35.3    51.5    81.4        77.8    96.3
all        read     31.6    47.1    72.7        68.6    85.0
           write    34.0    52.2    81.4        77.8   152.6

failed over: 747 requests, median 72 ms, longest 98 ms
reads: 4652538 checked, 99.7% of them exactly; 0 degraded; 1.0 lines each
writes: 1861328, 0.0% with a context; 0 degraded
own add missed: 0 of 4641452 reads
audit: 1861328 carts right, 99.99% of them checked exactly
wrong: 0, refused: 0, unanswered: 0
worst window p99: read 68.6 ms, write 77.8 ms
ops per second: 70042 (over 90 s, seed 3206736230)
server cores busy: 4.37
ops per server CPU-second: 16045
```
