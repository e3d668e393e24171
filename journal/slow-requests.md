---
topic: Reads and writes
summary: "sending datagrams twice on lossy links took read p99 from 64 to 37 ms, but a paused node's clients still miss the target."
---

# Keeping reads fast through packet loss and pauses

*2027-01-04. Status: current. The figures are from before version 0.1.*

**Decision.** On a lossy link, every datagram is sent twice. A read that is waiting for a session token's write keeps
checking nearby replicas. A node that wakes from a pause drops the peer requests that waited for it, and its peers ask
it last until it answers promptly. One miss remains: clients that wait two seconds for a paused node, and then resend
everything at once, still cause slow reads.

## The problem

A killed node cost no latency, but three other cases missed the 50 ms target for reads: 1% packet loss, session tokens
over continental links, and a paused node. We knew only each run's worst ten seconds, and had been guessing at the
causes. So we first made the benchmark print every second (`bench/holiday --fault pause --window 1`), and made a node
log its own slow commits and loop turns (`--log-level debug`).

The table compares `e4d849c` (before) with `2a76ade` (after). Figures are the median and range of three alternating runs
on a quiet machine, with nine one-core nodes at 105,000 operations a second.

| | Worst read p99 before, ms | After | Operations per CPU-second before | After |
|---|---|---|---|---|
| A node killed, at 1% loss | 64 (61–64) | **37 (37–38)** | 23,873 (23,484–24,001) | 22,081 (20,987–22,172) |
| Continental links, N = 6, with session tokens | 84 (84–84) | **42 (41–42)** | 12,865 (12,726–12,998) | 12,561 (12,343–12,783) |
| A node paused | 166 (84–201) | 410 (130–422) | 23,786 (23,229–25,621) | 24,959 (24,587–25,087) |

## Loss

With 1% loss each way, two reads in a hundred need a second round trip, and no timer can hide that.

| Option | Verdict |
|---|---|
| Hedge sooner | A reply cannot be known to be missing before it is due, and two round trips of 28 ms exceed 50 ms. |
| Ask two remote owners at once | With a data center out there is no second one. It also doubles the replicas' work, and lateness caused by load would trigger it. Not built. |
| Send parity over several datagrams | That costs only a quarter more bytes, but a quiet link has to wait for each group to fill. Not built. |
| **Send each datagram twice while the link is lossy** | Chosen. It doubles the bytes between data centers (326 an operation against 166) and costs 8% more CPU, but the replica does no more work. |

Duplication starts at 0.5% loss, so regional links do not pay for it. Our first sketch stopped measuring loss once the
copies hid it, so one end would have stopped duplicating for good while the other went on. Copies therefore have numbers
of their own, and only first copies count towards the loss rate. Loss can also mean that a link is full, where copies
would do harm, so above 4% they stop for a minute. We have not tried that on a real congested link.

## Session tokens

A read that lacked the write named by its token asked the distant owners for it, which is a round trip of up to 80 ms.
But that write was already on its way to the local data center, and at most 40 ms off. The read now also checks the
nearby owners again every 6 ms.

## A pause

A pause has two bad moments: when the node's clients give up on it, and when it wakes. The table gives the worst
second's read p99, in ms, for each of the three data centers, with six nodes and one run each.

| | When its clients give up | When it wakes |
|---|---|---|
| Before | 137 / 37 / 41 | 602 / 614 / 213 |
| After | 395 / 45 / 58 | 39 / 46 / 50 |

**Waking is fixed.** The node used to work through megabytes of requests that its peers had long since sent elsewhere,
and now drops them unread. Also, its first stale reply made it look like the nearest owner again, while the same stale
replies stretched its estimated round trip to a second, which delayed every hedge. Now a *lagging* owner is asked last
until it answers something promptly, and the round trips measured through its queue are forgotten.

**The clients' resend is not fixed.** Our benchmark's clients wait two seconds, and then resend all their 20,000 to
35,000 outstanding requests to the node's two neighbours at once. Fresh requests share those connections, and wait
behind them. The p99 follows the size of that backlog (19,911 requests gave 84 ms, and 35,361 gave 410 ms), which
depends on when the client next happened to read the ring. We think that this, and not our change, explains why the
first table's last row got worse, although a backlog of 20,203 gave 130 ms after the change.

A node could serve the newest requests first. But it would have to read and hold the whole backlog to find them, and
under a lasting overload it would starve the oldest. We left it, because a client that expects 50 ms should not wait
2,000 ms. [The results](results/speed.md) show both a short and a long client timeout.

## Writes with a data center out

Spikes in write latency came from the disk. In ten minutes on a shared machine, log commits were slow on all six nodes
in the same tenth of a second. That often recurred after five seconds, which is the interval of the file system's own
journal commits. With no third owner available, a write has to wait through each of these stalls.

## A link that grows longer

Several rules depend on a link's shortest round trip. That estimate could rise by only 0.2 ms a second, so that queueing
would not be mistaken for distance. But after a real change of route, a peer would have seemed to lag for minutes, and
background work would have crawled. Using the shortest round trip of the last few seconds would not do, since it would
rise with a standing queue. So a longer time is now believed at once if recent round trips are all alike, and otherwise
as slowly as before.

## Wrong guess

**That a paused node's waking was the main problem.** The clients' resend turned out to matter more.
