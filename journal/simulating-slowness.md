---
topic: Testing
summary: "links, disks and processors got rates and queues, after a million clean runs had missed three real bugs."
---

# Simulating slow links, disks and processors

*2027-01-04. Status: current. It extends [the simulator](simulation.md).*

**Decision.** In the simulator, links, disks and processors have rates and queues. Slowness is not healed before the
final checks, and each write is judged by which nodes were really within its reach.

## The problem

A million simulated runs passed while real nodes had three serious bugs: they blocked writes behind an uplink that was
slowing down, never caught up behind a large cart, and lost mid-sized messages. In the simulator, sending bytes and
computing took no time, and every fault was healed before the cluster was required to finish its work. Being late was
never an error.

## What is modelled

| | Modelled | Not modelled |
|---|---|---|
| Streams | Ordered, one for each peer and class of traffic, and sent a window at a time | Single packets, which would take thousands of events for one value. Opening a connection |
| Links | One queue for all that crosses. Streams share it and keep it partly full, and datagrams wait in it or are dropped | TCP's collapse under loss |
| MTU | Datagrams over some size vanish, and [the transport's own rule](path-mtu.md) must discover that | Packing several messages into a datagram, which the transport's tests cover |
| Processors | A cost for each event and each byte. Datagrams, streams and local events are served in turn, and 128 datagrams may wait | |
| Disks | A rate and an fsync time, which may rise gradually or become infinite | |

We simulate slow streams instead of large rows. Hashing a 15 MB cart would cost more than the rest of its run, whereas a
stream of 100 bytes a second makes ordinary rows just as slow for free.

Simulated streams still lose and reorder messages. A faithful TCP would have removed most of the disorder that tests
handoff and repair. The real transport promises neither delivery nor order anyway, since a stream can break.

## Two new checks

**A write is saved within 2 s if W nodes were healthy, and is never refused if W nodes were only slow.** [The history
checker](history-checker.md) allows some seconds for recovery after every fault, but this check allows none. It counts a
small MTU and everyday packet loss as healthy, and it does not excuse a coordinator whose own disk is slow. The old
write path failed it in 12% of runs.

**Background work finishes even though the slowness remains.** In 44% of runs something is still slow at the end, and
the cluster gets a simulated hour to settle. The old retry logic failed 21 runs of 1,500. Planted back in
(`late-background-requests-start-over`), it failed at seed 78. Without MTU discovery, seed 152 failed.

## What it costs

The table gives simulated runs per second of CPU time, over the same 1,000 seeds. The machine was busy, so only the
ratios mean much.

| | Runs a second |
|---|--:|
| Version 0.1 | 56–69 |
| With slowness, and with the sets, retries and cold reads that were added at the same time | 34 |
| With a faster allocator, and the ledger rereading only the rows that a disk batch names | 37–42 |
| The same with fat link-time optimisation (not kept: no gain, and a slower build) | 38–41 |

The profile shows no hot spot. The slowest 1% of runs take a seventh of the time.

## Wrong guesses

- **That several delays on one path should add up.** That produced round trips of 30 s. Now the worst delay applies, and
  a hand-written test covers 20 s.
- **That one queue would do for all of a node's events.** It let streams starve datagrams, which the real event loop
  does not allow.
- **That an hour is enough for any cluster to settle.** It is not enough for several values of 1 MiB on a link of 16
  kB/s that twenty streams share. The trace showed each value arriving once, 22 minutes apart. Runs with such values now
  get faster links.
- **That a limit on simulated time was enough to stop a failing run.** A livelock that is simulated for an hour takes
  ten real minutes to fail. So settling is also limited to ten million events.
