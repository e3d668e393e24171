# Other workloads through a cut

*2027-01-10, on `b7d76b42`, built with a profile from an earlier commit.*

Each is **one run**, on an idle virtual machine with 32 AMD EPYC cores, whose cores waited 15 to 24 s in all for the host in each. [The method](through-an-outage.md#method) is that of the main job, with 10 s before the cut.
The shop's cuts took 20 s, and the others 60. Rates are operations a second a node. Each figure is a p99 in ms, or a node's CPU, for 10 s. No answer was wrong.

## An idempotency key on every write, at 11,667

**59,451 requests went unanswered.** The largest context was 12 KB.

| | Before | Central cut off | After the heal |
|---|--:|---|---|
| Reads, central | 50 | 2523 15663 19005 20447 33161 35914 | 41157 40632 34079 22413 |
| Reads, east | 47 | 240 65 1688 10748 12255 28049 | 28049 26477 23331 19268 |
| Reads, west | 71 | 272 64 224 60 62 71 | 21365 25821 25690 19661 |
| Writes, central | 70 | 3293 4784 9634 12648 24642 29098 | 30147 28836 24379 21889 |
| Writes, east | 72 | 365 71 2056 10486 12190 28049 | 28049 26608 23331 18743 |
| Writes, west | 94 | 651 71 348 62 64 81 | 11403 16318 23331 19661 |
| Busiest node, % | 89 | 92 99 100 100 100 99 | 98 99 100 100 |
| Mean CPU, % | 82 | 88 85 88 84 83 87 | 92 96 98 99 |

## HTTP, at 11,667

Nothing failed. The largest context was 5.9 KB.

| | Before | Central cut off | After the heal |
|---|--:|---|---|
| Reads, central | 70 | 1737 26 6 19 112 12 | 218 635 1966 53 |
| Reads, east | 25 | 52 43 42 46 232 46 | 83 102 225 57 |
| Reads, west | 34 | 65 48 44 103 582 60 | 375 598 864 175 |
| Writes, central | 69 | 1712 45 22 41 77 34 | 120 122 128 69 |
| Writes, east | 43 | 70 61 60 64 93 65 | 86 92 80 67 |
| Writes, west | 50 | 73 62 61 73 139 69 | 87 102 82 88 |
| Busiest node, % | 77 | 79 87 86 90 94 90 | 93 96 98 95 |
| Mean CPU, % | 69 | 70 77 75 80 86 81 | 88 89 88 87 |

## A shop that does not pipeline, at 1,500

Nothing failed, and every limit held.

| | Before | Central cut off | After the heal |
|---|--:|---|---|
| Reads, central | 20 | 1573 3 | 22 21 |
| Reads, east | 20 | 37 36 | 35 21 |
| Reads, west | 28 | 37 36 | 35 29 |
| Writes, central | 56 | 1589 25 | 56 52 |
| Writes, east | 46 | 83 80 | 67 48 |
| Writes, west | 62 | 79 79 | 75 63 |
| Busiest node, % | 47 | 49 55 | 66 57 |
| Mean CPU, % | 41 | 38 42 | 53 47 |

## The same at 4,000

**33,667 requests went unanswered.** The central data center was behind before the cut.

| | Before | Central cut off | After the heal |
|---|--:|---|---|
| Reads, central | 2621 | 13500 22413 | 22151 22413 |
| Reads, east | 24 | 41 170 | 2900 8061 |
| Reads, west | 33 | 41 44 | 216 64 |
| Writes, central | 3211 | 14352 23724 | 22938 22413 |
| Writes, east | 67 | 116 778 | 4194 8028 |
| Writes, west | 81 | 96 113 | 651 159 |
| Busiest node, % | 83 | 83 98 | 97 96 |
| Mean CPU, % | 70 | 70 81 | 88 86 |

## A shop that pipelines, at 4,000

**591 requests were refused.** Such refusals are a known issue, though this run did not record their kind.

| | Before | Central cut off | After the heal |
|---|--:|---|---|
| Reads, central | 124 | 2998 80 | 127 125 |
| Reads, east | 113 | 221 224 | 151 116 |
| Reads, west | 160 | 217 224 | 173 164 |
| Writes, central | 127 | 2736 82 | 132 130 |
| Writes, east | 116 | 227 230 | 151 120 |
| Writes, west | 165 | 225 232 | 177 169 |
| Busiest node, % | 51 | 77 91 | 78 70 |
| Mean CPU, % | 47 | 63 72 | 68 59 |

## The usual workload, at 17,500

Nothing failed. The largest context was 6.2 KB.

| | Before | Central cut off | After the heal |
|---|--:|---|---|
| Reads, central | 24 | 1606 6 6 7 7 12 | 121 78 83 76 |
| Reads, east | 23 | 41 40 40 40 40 44 | 103 57 59 58 |
| Reads, west | 32 | 42 40 39 41 40 43 | 73 70 83 77 |
| Writes, central | 40 | 1704 25 24 27 27 46 | 165 120 120 113 |
| Writes, east | 40 | 144 58 57 58 57 63 | 143 76 76 82 |
| Writes, west | 48 | 142 58 57 58 58 62 | 101 84 104 105 |
| Busiest node, % | 75 | 69 79 79 83 83 85 | 98 98 98 96 |
| Mean CPU, % | 68 | 64 72 71 74 73 76 | 92 89 90 89 |

## Against Redis

Three nodes with no delay between them, against a Redis that syncs every write and has two replicas, for which it does not wait. `redis-benchmark` sent five `HGETALL`s to two `HINCRBY`s, in pipelines of 16.
In three rounds Cartwheel did 33,731, 23,856 and 30,572 operations for each CPU-second, and Redis 190,217, 172,650 and 213,415. That is **0.14 to 0.18** of Redis. The run's time ended before the rounds without pipelining.

## Two checks of overload

- After an overload of 240,000 saved writes, none of 6,000 carts read as empty at 15, 30 or 45 s, and nothing was refused or unanswered.
- At 5,000 writes a second to one cart, a write cost 770 µs at first and at most 804 µs later.
