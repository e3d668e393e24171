# What each feature costs

*2027-01-10, at `ea58859d`, built without link-time optimisation.*

One run of `bench/features`: the servers' CPU time for each request, and the median wait. **The machine had four times as much work as cores, and its host took a third of those.**
So compare cells with each other, and not with other pages. Sixteen clients that wait for each answer make hardly any batches. The cases on 20,000 lines have only 8 to 32 requests, and Redis's figures for them are mostly noise.

| Request | Redis protocol | HTTP | Redis |
|---|--:|--:|--:|
| Read, 5 lines | 162 µs, 2.3 ms | 160 µs, 2.4 ms | 22 µs, 1.7 ms |
| Read one line, 5 lines | 132 µs, 1.8 ms | 193 µs, 2.7 ms | 21 µs, 1.0 ms |
| Add, 5 lines | 440 µs, 4.9 ms | 425 µs, 4.3 ms | 92 µs, 2.0 ms |
| Add and renew, 5 lines | 799 µs, 10.1 ms | 783 µs, 11.9 ms | 115 µs, 3.5 ms |
| Set a line, 5 lines | 871 µs, 12.0 ms |  | 97 µs, 2.8 ms |
| Lower a line, 5 lines | 846 µs, 12.9 ms |  | 131 µs, 4.8 ms |
| Delete, 5 lines | 829 µs, 10.3 ms |  | 81 µs, 2.7 ms |
| Rename, 5 lines | 1,716 µs, 22.3 ms |  | 94 µs, 3.1 ms |
| Merge, 5 lines | 3,313 µs, 44.0 ms | 2,913 µs, 29.3 ms |  |
| Take, 5 lines | 2,633 µs, 27.4 ms | 2,477 µs, 30.5 ms |  |
| Read, 200 lines | 480 µs, 24.3 ms | 285 µs, 5.7 ms | 68 µs, 20.1 ms |
| Read one line, 200 lines | 166 µs, 3.5 ms | 323 µs, 4.6 ms | 21 µs, 1.2 ms |
| Add, 200 lines | 612 µs, 9.0 ms | 737 µs, 9.8 ms | 116 µs, 3.2 ms |
| Add and renew, 200 lines | 1,227 µs, 16.2 ms | 1,226 µs, 14.4 ms | 123 µs, 2.1 ms |
| Set a line, 200 lines | 932 µs, 8.7 ms |  | 101 µs, 2.7 ms |
| Lower a line, 200 lines | 1,040 µs, 10.9 ms |  | 89 µs, 2.1 ms |
| Delete, 200 lines | 1,213 µs, 13.0 ms |  | 85 µs, 2.7 ms |
| Rename, 200 lines | 3,418 µs, 33.2 ms |  | 73 µs, 2.6 ms |
| Merge, 200 lines | 12,394 µs, 91.4 ms | 11,032 µs, 102.8 ms |  |
| Take, 200 lines | 6,878 µs, 65.2 ms | 5,812 µs, 54.3 ms |  |
| Read, 20,000 lines | 5,447 µs, 1,026.2 ms | 11,398 µs, 82.2 ms | 6,375 µs, 888.0 ms |
| Read one line, 20,000 lines | 581 µs, 3.9 ms | 14,074 µs, 52.8 ms | 273 µs, 0.4 ms |
| Add, 20,000 lines | 10,957 µs, 58.4 ms | 8,302 µs, 22.6 ms | 168 µs, 1.6 ms |
| Add and renew, 20,000 lines | 27,576 µs, 139.7 ms | 33,574 µs, 161.8 ms | 226 µs, 1.9 ms |
| Set a line, 20,000 lines | 20,406 µs, 111.9 ms |  | 124 µs, 2.7 ms |
| Lower a line, 20,000 lines | 26,305 µs, 130.8 ms |  | 905 µs, 8.2 ms |
| Delete, 20,000 lines | 33,563 µs, 242.0 ms |  | 12,229 µs, 48.0 ms |
| Rename, 20,000 lines | 184,696 µs, 910.4 ms |  | 6,646 µs, 1.3 ms |
| Take, 20,000 lines | 293,213 µs, 2,275.3 ms | 317,028 µs, 1,630.1 ms |  |
| SET, 100 bytes | 816 µs, 11.4 ms |  | 75 µs, 2.0 ms |
| GET, 100 bytes | 121 µs, 1.8 ms |  | 16 µs, 0.8 ms |
| Put an object, 100 bytes | 681 µs, 4.8 ms | 633 µs, 5.8 ms |  |
| Get an object, 100 bytes | 179 µs, 2.1 ms | 167 µs, 1.8 ms |  |
| SET, 100,000 bytes | 4,351 µs, 35.6 ms |  | 1,834 µs, 48.9 ms |
| GET, 100,000 bytes | 221 µs, 3.6 ms |  | 75 µs, 2.9 ms |
| Put an object, 100,000 bytes | 4,664 µs, 50.3 ms | 1,716 µs, 27.8 ms |  |
| Get an object, 100,000 bytes | 243 µs, 5.0 ms | 445 µs, 7.7 ms |  |
| INCR | 572 µs, 7.9 ms |  | 72 µs, 2.6 ms |
| SADD | 691 µs, 11.0 ms |  | 35 µs, 1.3 ms |
| ZINCRBY | 648 µs, 11.0 ms |  | 97 µs, 4.5 ms |
| LPUSH and LTRIM | 684 µs, 11.0 ms |  | 85 µs, 3.4 ms |
| Set a deadline | 571 µs, 8.6 ms | 638 µs, 9.6 ms | 63 µs, 1.7 ms |
| Transaction on two keys | 967 µs, 12.7 ms |  | 105 µs, 3.2 ms |
| Script | 1,770 µs, 17.9 ms |  | 81 µs, 2.5 ms |
| List 100 keys | 5,588 µs, 58.6 ms | 4,368 µs, 37.8 ms | 81 µs, 4.3 ms |
| Follow the feed, 100 carts |  | 2,450 µs, 12.6 ms |  |

With `--tls`, a read of five lines took 180 µs through the Redis protocol and 166 through HTTP, and an add 572 and 583.

The worst gap among small requests was a script, at 2,900 µs [before its thread was kept](../shared-connections.md). What is left is work that grows with a cart:
taking or renaming 20,000 lines costs a fifth to a third of a second, and a page of one line costs as much as the whole cart.

Local reads were tried and left out. The nodes of `cartwheel dev` share an address and so count as one machine, which gets no lease: with `--reads local` and six nodes, a read still took a whole round trip.
