# Simulating slowness

2027-01-04. **Links, disks and processors in the simulator have rates and queues. Slowness is never healed before the verdict, and every write is judged by
which nodes were really in its reach.** This extends [simulating the real node](simulation.md).

## The problem

A million seeds passed while real nodes blocked writes behind a slowing uplink, never caught up behind a large cart, and lost mid-sized messages. In the
simulator bytes weighed nothing, computing was free, and everything was healed before anything was asked of it. Lateness was never an error.

## What is modelled

| | How | Not |
|---|---|---|
| Streams | Ordered, one for each peer and class, sent a window at a time | Packet by packet: thousands of events for one value. Dialling |
| Links | One queue for all that crosses. Streams keep it part full and share it; datagrams wait, or are dropped | TCP's collapse under loss |
| MTU | Datagrams over a size vanish, and the transport's own [rule](path-mtu.md) must find out | Packing, which the transport's tests cover |
| Processors | A cost for each event and byte. Datagrams, streams and local events are served in turn, and 128 datagrams may wait | |
| Disks | A rate and an fsync time, which may creep up or never end | |

**Slow streams, not large rows.** A 15 MB cart would cost more to hash than the rest of its seed. A stream of 100 bytes a second makes ordinary rows as slow, for nothing.

**Streams still lose and reorder.** A faithful TCP would have removed most of the disorder that handoff and repair are tested by. The transport promises
nothing, since a stream can break, so the weather still strikes streams.

## The two invariants

*A write is saved within 2 s if W nodes were healthy, and never refused if W were only slow.* The history checker allows seconds for recovery after every fault. This
check allows none, counts a small MTU and everyday loss as healthy, and does not excuse a coordinator for its own disk. The old write path failed it in 12% of seeds.

*Background work ends*, with the slowness left in place. 44% of seeds end with something slow, and get an hour. The old retries failed 21 seeds of 1,500; planted
back in (`late-background-requests-start-over`), they fail seed 78. With no check of paths, seed 152 fails.

## Cost

Seeds for each second of processor time, over the same 1,000, on a busy machine, so only the ratios mean much:

| | Seeds a second |
|---|--:|
| Version 0.1 | 56 to 69 |
| With slowness, and the sets, retries and cold reads that were added at the same time | 34 |
| The ledger rereads only the rows that a batch names, and a faster allocator | 37 to 42 |
| The same with fat link-time optimisation: no gain for a slower build, so not kept | 38 to 41 |

The profile is flat. The slowest hundredth of seeds takes a seventh of the time.

## Wrong guesses

- Delays on one path added up, to round trips of 30 s. Now the worst prevails, and a story covers 20 s.
- One queue for all of a node's events let streams starve datagrams, which the real loop does not.
- An hour is not enough for several values of 1 MiB on a link of 16 kB/s that twenty streams share. The trace showed each arriving once, 22 minutes apart.
  Seeds with such values now get faster links.
- A livelock that is simulated for an hour takes ten minutes to fail. So settling is also limited to ten million events.
