# Keeping the queue at the door

*The limit still works as told here. [deadlines.md](deadlines.md#the-door) narrows what counts as a sign of overload.*

**Problem.** A node took on up to 4,096 requests, however slowly the cluster finished them. At 2,000 a second that is two
seconds inside, where a request is asked for again, is sent to stand-ins, and at last outlives its acknowledgements. All of that
is more load. A hot cart on starved nodes collapsed this way.

Our first suspect was the datagram socket overflowing. It was not: at 300,000 operations/s with a data center cut off, and again
with three nodes on one core, nothing was dropped and no queue passed 0.7 MB of its 8.

**Options.**

- *A lower fixed limit.* The target's rate needs some 2,000 in flight during a failure, and a starved node needs 100.
- *A limit from throughput alone.* Reads that wait seconds to be refused would then keep writes out, just when P2 matters.
- **A limit that engages only when successful requests stay slow** (chosen), and counts only young requests. It is the number
  that the node has been finishing within two round trips and an allowance for queueing.

The allowance was first 60 ms (`0910ad7`), and that was too eager. All runs alternated, on a machine with a load average of 60
to 110. Goodput in thousands of operations a second; nothing was refused or wrong in any run.

| | No limit | 60 ms | No limit, later | **200 ms** |
|---|---|---|---|---|
| Nine nodes on one core, a hot cart, 40,000 in flight, one killed | 20.5, 20.6 | 21.2, 24.2 | 12.9, 7.6, 15.4 | 20.0, 20.9, 20.2 |
| Hedge bytes for each of those operations | 619, 814 | 115, 107 | 1,037, 1,692, 1,222 | 301, 349, 322 |
| `scripts/faults overload --seconds 8`, at twice saturation | 45, 55, 57 | 45, 45, 43 | 52, 56, 52 | 63, 52, 59 |
| The same, as a share of that run's peak | 75, 94, 95% | 72, 126, 80% | 77, 81, 86% | 96, 82, 63% |

At 60 ms, waiting for a shared core looked like a queue, and the limit fell below what the nodes could do. At 200 ms it stops
the collapse, and we could measure no cost. It does not show that goodput stays above 80% of the peak: the peak itself ranged
from 36,000 to 93,000.

It cannot help where hundreds of coordinators each send a little to one overloaded home, as none goes below 64 in flight.
`cartwheel_admission_limit` shows it at work.
