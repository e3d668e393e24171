# A hot cart: ever-new items, 30 coordinators, 600 s

    bench/scenario hot-cart --new-items --save journal/results/hot-cart-new-items

| | Measured | Target | |
|---|---|---|---|
| Writes a second | 4998 | 5,000 | met |
| The hot cart: wrong / refused / unanswered | 0 / 0 / 0 of 6028677 | 0 / 0 / 0 | met |
| Its requests that were sent again when the issuer died | 11 | | |
| Its homes hold the same at the end | true | true | met |
| Worst window's read / write p99 of the hot cart | 113 / 124 ms | 50 / 100 ms | **missed** |
| Other carts: wrong / refused / unanswered | 0 / 0 / 0 of 12065190 | 0 / 0 / 0 | met |
| Worst window's read / write p99 of other carts | 92 / 90 ms | 50 / 100 ms | **missed** |
| Largest context | 2699 bytes | 4,096 | met |
| ... in the second tenth of the run, and in the last | 2219 and 2699 bytes | no larger | **missed** |
| Largest metadata on a home | 2524 bytes | 4,096 | met |
| ... in the second tenth of the run, and in the last | 2168 and 2304 bytes | no larger | **missed** |
| Largest metadata on a stand-in | 2316 bytes | 4,096 | met |
| ... in the second tenth of the run, and in the last | 23 and 23 bytes | no larger | met |
| Anomalies that the history checker found | 0 in 118422 operations | 0 | met |

![The run over time](hot-cart-new-items.svg)

```text
The hot cart
                               whole run   worst 10 s window
latency, ms          p50     p99   p99.9         p99   p99.9
central    read     16.9    37.4    67.6        94.2   128.5
           write    20.6    45.8    81.9       109.6   139.3
east       read     16.5    39.7    74.8       101.9   142.3
           write    18.9    55.6    84.0       106.0   128.0
west       read     23.7    47.1    85.0       113.2   146.4
           write    25.2    49.7    89.6       124.4   213.0
all        read     18.0    41.5    76.3       113.2   146.4
           write    22.4    53.2    85.0       124.4   213.0

failed over: 11 requests, median 55 ms, longest 104 ms
reads: 3014832 checked, 0.0% of them exactly; 150319 degraded; 32.2 lines each
writes: 3013845, 30.0% with a context; 149612 degraded
own add missed: 0 of 2861621 reads
audit: 1 carts right, 0.00% of them checked exactly
wrong: 0, refused: 0, unanswered: 0
worst window p99: read 113.2 ms, write 124.4 ms
ops per second: 9998 (over 600 s, seed 2688726115)
server cores busy: 6.83
ops per server CPU-second: 1464
```

```text
Other carts
                               whole run   worst 10 s window
latency, ms          p50     p99   p99.9         p99   p99.9
central    read     16.8    33.3    57.1        79.9   114.7
           write    18.6    37.9    64.0        77.8   112.1
east       read     16.5    34.3    59.9        84.0   112.6
           write    18.6    47.1    66.6        82.9   108.5
west       read     23.9    40.4    69.6        91.6   183.3
           write    25.3    42.5    70.1        89.6   186.4
all        read     17.4    36.6    62.5        91.6   183.3
           write    20.0    42.8    66.6        89.6   186.4

failed over: 19 requests, median 55 ms, longest 97 ms
reads: 8618186 checked, 42.0% of them exactly; 395528 degraded; 5.7 lines each
writes: 3447004, 30.0% with a context; 158492 degraded
own add missed: 0 of 7365489 reads
audit: 100000 carts right, 95.10% of them checked exactly
wrong: 0, refused: 0, unanswered: 0
worst window p99: read 91.6 ms, write 89.6 ms
ops per second: 20009 (over 600 s, seed 1897898667)
server cores busy: 6.83
ops per server CPU-second: 2930
```
