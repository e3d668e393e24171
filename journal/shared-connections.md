---
topic: Reads and writes
summary: "transactions, scripts and reads of large carts."
---

# No command waits to be first on its connection

*2027-01-10. Status: current.*

**Decision.** Transactions on several keys, renames and reads of large carts overlap like any other commands of a pipeline. Scripts on one key share a job.
A command waits to be first only while there is no memory for it, and tries again as earlier replies go.

## The problem

Each of these took a connection's round trips one after another, so a client that shares one connection got 15 to 60 of them a second.

The last was found in the main job. In one cut of four, the cut-off side's reads took 9 to 11 s until the heal, while its writes took 17 ms and no node was over 78% busy.
The load generator's backlog grew by about 6,000 a second, which is all that the thread with the hottest cart sends there. Overloaded runs had shown that cart with a context of over 9 KB.
A row of over 8 KiB needs memory of its own, which came only from what pipelines leave spare. The first 1.7 s of a cut make every pipeline deep. So each such read waited to be first, and the backlog that this made kept its pipeline deep.
That is an inference: the stalled run itself was not traced. The cliff is easy to show, with 10,000 `HGET`s in one pipeline.

## What each change gained

Three nodes on a busy machine, one run each.

| Change | Measured | Before | After |
|---|---|--:|--:|
| A read whose size is known reserves as it starts, and is no future. Up to 192 KiB it competes with ordinary commands. One that finds no memory tries again, in order | Reads a second of a cart of 600 lines, over 20 ms | 57 | 10,100 |
| The same | Of 3,000 lines | 45 | 3,800 |
| None | Of 100 lines | 32,400 | 29,700 |
| A transaction takes spare memory if there is some. A connection that ends finishes every command that is between two keys | 100 shoppers' transactions on two keys, over regional links | 6.7 s | 0.08 s |
| A script counts as one change until it has run. Each command has its own limits, and a job begins no more after 40 ms or 1,000 changes | 100 scripts on one key | 5.2 s | 0.09 s |
| A script's thread is kept for a second | CPU time of a small script, with its write | 3.0 ms | 1.6 ms |

The three parts of the first change were not measured apart. It needs the last of them too, since a thousand reads may be under way as a cart passes 8 KiB.

## What is left

Commands on one key that are no part of a job, such as a `SET` and an `MGET` in turn, still take a round trip each. So does `SCAN`. Each script is still compiled anew, and gets a new interpreter.
