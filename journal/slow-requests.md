# The slowest requests while machines fail

**Problem.** A killed node cost nothing, but three other cases missed the 50 ms for reads: a paused node, 1% loss, and tokens
over continental links. We knew only each run's worst ten seconds, and had guessed at the causes. So first the benchmark learnt to
print every second (`bench/holiday --fault pause --window 1`), and a node to log its own slow commits and turns (`--log-level debug`).

Before (`e4d849c`) and after (`2a76ade`), alternately, on a quiet machine. Nine one-core nodes, 105,000 operations a second.

| Worst window's read p99, ms | Before | After | Operations per CPU-second, before | After |
|---|---|---|---|---|
| A node killed, at 1% loss | 64; 61; 64 | **37; 37; 38** | 24,001; 23,873; 23,484 | 22,081; 22,172; 20,987 |
| Continental, N=6, with `after` | 84; 84; 84 | **42; 41; 42** | 12,865; 12,998; 12,726 | 12,561; 12,783; 12,343 |
| A node paused | 84; 201; 166 | 130; 410; 422 | 25,621; 23,786; 23,229 | 25,087; 24,959; 24,587 |

## Loss

At 1% each way, two reads in a hundred need a second round trip. No timer can hide that.

| Option | |
|---|---|
| Hedge sooner | The first reply cannot be missed before it is due, and 28 + 28 is over 50. |
| Ask two homes at once | With a data center out there is no second. It also doubles the replicas' work, and lateness from load would set it off. Not built. |
| Parity over several datagrams | A quarter more bytes, but a thin link has to wait for the group to fill. Not built. |
| **Send each datagram twice, while the link is lossy** | Twice the bytes between data centers (326 an operation against 166), 8% more CPU, and no more work for the replica. |

It starts at 0.5% loss, so regional links do not pay. Our first sketch stopped measuring once copies hid the loss; one end would then
have stopped for good while the other went on. So copies have numbers of their own, and only first copies are counted. Loss can
also mean a full link, where copies would do harm: above 4% they stop for a minute. We have not tried that on a real congested link.

## Tokens

A read that lacked its token's write asked the far homes for it, a round trip of up to 80 ms. But that write was already on its way
here, and at most 40 ms off. The read now also looks again nearby, every 6 ms.

## A pause

We had suspected the waking. There were two bad moments, and that was the lesser. Worst second in each data center, six nodes, one run each:

| Read p99, ms | Its clients give up | It wakes |
|---|---|---|
| Before | 137 / 37 / 41 | 602 / 614 / 213 |
| After | 395 / 45 / 58 | 39 / 46 / 50 |

**The waking** is mended. The node worked through megabytes of requests that others had long since taken elsewhere; now it drops
them unread. And its first stale reply made it the nearest home again, while the same stale replies stretched its round trip to a second,
which put off every hedge. Now a home that is *lagging* is asked last until it answers something promptly, and the times from its
queue are forgotten.

**Its clients** are not. Ours wait two seconds and then hand all that they had sent, 20,000 to 35,000 requests, to its two neighbours
in one go, on the connections that carry their fresh ones. Those wait behind them. The figure follows the size of that heap
(19,911 gave 84 ms, 35,361 gave 410), which depends on when the client next happened to read the ring. We think that this, and not the change, is the
difference between the columns above, though 20,203 gave 130 after it. A node could serve the newest requests first, but would have to read and hold the whole heap to
find them, and under a lasting overload would starve the oldest. We left it: a client that is promised 50 ms should not wait 2,000.
[The results](../docs/results/speed.md) have both timeouts.

## Writes with a data center out

Their spikes were the disk's. In ten minutes on a shared machine, the log's commits were slow on all six nodes in the same tenth of a second,
often five seconds apart, as the file system's own journal commits are. With no third home, a write waits for every one of them.

## A link that grows longer

Several rules go by a link's shortest round trip, and that could rise by only 0.2 ms a second, so that queues would not pass for distance.
After a change of route a peer would have seemed to lag, and background work would have crawled, for minutes. The shortest of the last few
seconds would follow a standing queue up. So a longer time is believed at once if the round trips are all alike, and otherwise as slowly as before.
