# A hot cart: 20 items, 30 coordinators, 600 s

    bench/scenario hot-cart --save journal/results/hot-cart

| | Measured | Target | |
|---|---|---|---|
| Writes a second | 5000 | 5,000 | met |
| The hot cart: wrong / refused / unanswered | 0 / 0 / 0 of 6027649 | 0 / 0 / 0 | met |
| Its requests that were sent again when the issuer died | 10 | | |
| Units the audit accepted in the ten lines that are only added to (a resent add may double) | 2107319 to 2107321 | | |
| Its homes hold the same at the end | true | true | met |
| Worst window's read / write p99 of the hot cart | 75 / 82 ms | 50 / 100 ms | **missed** |
| Other carts: wrong / refused / unanswered | 0 / 0 / 0 of 12062283 | 0 / 0 / 0 | met |
| Worst window's read / write p99 of other carts | 68 / 67 ms | 50 / 100 ms | **missed** |
| Largest context | 1479 bytes | 4,096 | met |
| ... in the second tenth of the run, and in the last | 1188 and 1479 bytes | no larger | **missed** |
| Largest metadata on a home | 1464 bytes | 4,096 | met |
| ... in the second tenth of the run, and in the last | 1167 and 1464 bytes | no larger | **missed** |
| Largest metadata on a stand-in | 1787 bytes | 4,096 | met |
| ... in the second tenth of the run, and in the last | 23 and 23 bytes | no larger | met |
| Anomalies that the history checker found | 0 in 118318 operations | 0 | met |

![The run over time](hot-cart.svg)

```text
The hot cart
                               whole run   worst 10 s window
latency, ms          p50     p99   p99.9         p99   p99.9
central    read     16.3    31.2    52.2        67.6    93.2
           write    18.8    37.1    57.9        71.7    90.6
east       read     16.6    36.4    50.9        65.0   100.9
           write    20.2    54.8    72.2        76.8   108.0
west       read     24.3    36.9    59.4        75.3    99.3
           write    27.6    44.0    65.3        81.9   102.9
all        read     17.5    35.8    55.8        75.3   100.9
           write    21.6    51.7    66.0        81.9   108.0

failed over: 10 requests, median 62 ms, longest 99 ms
reads: 3012808 checked, 0.0% of them exactly; 149960 degraded; 20.0 lines each
writes: 3014841, 30.0% with a context; 150858 degraded
own add missed: 0 of 2862677 reads
audit: 1 carts right, 0.00% of them checked exactly
wrong: 0, refused: 0, unanswered: 0
worst window p99: read 75.3 ms, write 81.9 ms
ops per second: 9996 (over 600 s, seed 4091848148)
server cores busy: 6.78
ops per server CPU-second: 1474
```

```text
Other carts
                               whole run   worst 10 s window
latency, ms          p50     p99   p99.9         p99   p99.9
central    read     16.8    30.0    44.3        55.8    76.8
           write    18.8    32.8    46.6        56.3    75.3
east       read     16.5    32.6    45.6        59.9    85.0
           write    18.4    39.4    53.2        59.1    81.4
west       read     24.1    38.7    58.1        67.6   169.0
           write    25.7    41.0    56.6        66.6   169.0
all        read     17.4    34.8    53.2        67.6   169.0
           write    20.0    38.4    53.0        66.6   169.0

failed over: 11 requests, median 60 ms, longest 98 ms
reads: 8615771 checked, 42.1% of them exactly; 396282 degraded; 5.7 lines each
writes: 3446512, 30.0% with a context; 157956 degraded
own add missed: 0 of 7362403 reads
audit: 100000 carts right, 95.17% of them checked exactly
wrong: 0, refused: 0, unanswered: 0
worst window p99: read 67.6 ms, write 66.6 ms
ops per second: 20003 (over 600 s, seed 2990204594)
server cores busy: 6.78
ops per server CPU-second: 2950
```
