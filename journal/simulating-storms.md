---
topic: Testing
summary: "600 nodes under load on machines that share a finite link, scaled down to fit one core."
---

# Simulating storms at 600 nodes

*2027-01-04. Status: current. It extends [the simulator](simulation.md).*

**Decision.** The simulator can put many nodes on one machine, behind a link that carries a limited number of packets and
bytes. `scripts/simulate storm` strikes such a cluster with one fault under load, and shows which kinds of message the
fault causes. The load is a tenth of the real one and the links are three tenths, so that 600 nodes fit on one core.

## The problem

On fifteen real machines with 600 nodes, a 12 s power cut started a storm of pings and probes that never ended, and a hot
cart of 20 items grew to 287 KB ([the known defects](../docs/known-issues.md#load-and-size)). A million simulated
runs had shown nothing of this. They had at most 24 nodes, and nothing that one node sent could delay another node's
messages. A real run needs fifteen machines, and cannot be repeated exactly.

## What is modelled

- **Machines.** There are fifteen, five in each data center. Each has one queue for what it sends and one for what it
  receives. A packet that would wait over 100 ms is dropped. We do not know how long the real queues were.
- **Packets.** The messages that a node sends to one peer without a break share a datagram. A stream must be dialled, is
  acknowledged, and backs off when it meets a full queue. The probes that find a path's MTU are the real code's.
- **Clients.** They send at a steady rate whatever the answers, to the key's owner in their data center. There are 2.5 reads
  for each write, over 100 carts for each node, chosen by Zipf's law. Three writes in ten set or remove an item. A client
  gives up after 5 s. The hot cart's 1,000 writes a second go through every node.
- **Checks.** The history checker judges every answer, and, if the cluster comes to rest, every owner's final copy. The
  ledger, which watches each fsync, is off: its cost grows with the number of keys.

## What is not

- Each node has a processor to itself, at 10 µs an event and 10 µs a KiB of messages. The real nodes shared 8 cores among 40.
- The runtime's admission control is missing, and so are clients that wait for answers in order. That is why no latency here
  reaches the real 139 s, and why far fewer requests go unanswered.
- Datagrams are not sent twice on a lossy path, idle streams are never closed, and nothing is dialled across a cut.
- At this load few messages share a packet, so mirrored names save almost nothing: at 120 nodes, 5,400 packets a second
  against 5,600 with plain names.
- Timers fire at most every 8 ms, and a node owns about 20 partitions, not 80. `--timer` and `--partitions` undo both.

## Scaling down

Every figure here is from one run, with seed 0. A run is a function of its seed, but we did not measure the spread between seeds.

The first plan was to scale the load and the links by the same factor. **That was wrong.** What a fault adds to a node's traffic,
such as 120 pings a second, does not shrink with the load, so the links were too thin for any protocol. We judged each
choice by two things that the real runs had shown. The unchanged code peaks at 5.4 times its steady packets and does not
recover. With experimental caps on pings, probes and handoffs, it peaks at 1.7 times and recovers. (The real runs cut off a
data center as well; these are the power cut alone.)

| Nodes | Load | Links | Unchanged code | With the caps |
|--:|--:|--:|---|---|
| 120 | 10% | 10% | 11×, no recovery | 3.3×, **no recovery** |
| 120 | 30% | 30% | 5.3× and rising when stopped | 1.7×, recovers |
| 120 | 10% | 30% | 3.1×, recovers | 2.6×, recovers |
| 600 | 10% | 10% | 12×, no recovery | not run |
| 600 | 10% | 40% | 5.3×, still there when stopped | not run |
| **600** | **10%** | **30%** | **7.4× and rising when stopped** | **2.6×, recovers** |

With the links at 10%, the hot cart also started a storm before any fault had struck. Load and links at 30% match the real runs
best, but take about three times as long. We chose the last row. It shows the same cause and the same relief, and it errs on the
strict side: a fixed cost is a larger multiple of a small steady rate. A design that misses the limit of 2× narrowly should be run
again with `--scale 30 --link-scale 30`, or `--scale 100`.

## Making it fast enough

A profile showed that nearly all the time goes to the protocol's own code, so there was little to gain in the simulator.

- **Timers.** A busy node asks for a tick every 2 ms. With ticks 8 ms apart, a 120-node storm took 8.3 s of processor time
  against 15.1 s, and its peak moved from 10.8× to 11.2×.
- **Founding.** Left alone, 600 founders took 30 s of processor time for half a simulated second. Routing all gossip through one
  node did not help enough, because each node changes its own record when it is founded, and so the lists kept differing.
  Spreading the list in lock-step rounds brought the whole founding down to 31 s. Most of that is every node syncing with every other.
- **That shortcut flattered the caps.** It leaves every peer looking slow. With pings capped, the nodes were still checking on each
  other when the steady rate was measured: 40,000 packets a second, not 27,000, which turned a peak of 2.6× into a pass at 1.7×.
  A run now waits for quiet first, and fails if it ends much quieter than it began.
- **A storm that runs away is stopped** when it has cost twice what a calm run would, or holds 4 GiB of memory. The first bound on
  memory counted only what waited on streams, and missed that a run with a grown hot cart takes about 100 MB more for each simulated
  second. We did not find out whether the nodes or the simulator hold that memory.

## How the protocol fails each scenario

[The results](results/simulation.md#storms) have the figures.

- **Power cut.** The survivors ping the 40 dead nodes 50,000 times a second. When the machine returns, those pings fill its link, so
  its nodes answer late and go on being pinged. This is the real run's cause.
- **Data center cut off.** Pings reach 75,000 a second during the cut. The rejoin is worse, at 14× steady, and the caps do not cure
  it (8× at 120 nodes).
- **Slow disks.** Every write is late, so it probes every member and is sent to more and more nodes. Probes reach 694,000 a second.
  With the caps, at 120 nodes, packets still stay at about 6× while the disks are slow, and reach 10× when they recover.
- **Hot cart.** While its owners limp, other nodes issue their own dots: 360 actors in 25 s. The row goes on growing after the owners
  have recovered, because the storm that it started keeps it late.
- **Cold start.** A restart passes at 600 nodes, and a founding at 120. Founding 600 peaks at 67× steady packets and about 850 MB/s, and is too slow to simulate to
  its end.

One thing was new. **The transport's probes of a path's MTU are the second largest part of these storms**: 15,000 to 70,000 a second, and 398,000 with slow disks.
Any loss makes a path doubt its MTU, and each check sends padding of full size into the link that is already full. The real runs
counted only the protocol's messages, so they could not show this.

## Large clusters in random search

Seeds from 10¹² have 102 to 150 nodes, and are otherwise drawn like any seed, so the existing seeds keep their meaning. One takes
about 3 s, as long as fifty small ones. `scripts/simulate search` adds one for every thousand small seeds, which costs a twentieth more.
A seed that never settles costs minutes, though, and one of the first 133 is like that.
These clusters have no shared links and little load, so they test right answers at size, and not storms.

## The founding of 600 is stopped at 3 GiB

That expected failure used to be stopped after seven minutes, at 4 GiB. At `8f1698b7` it had taken twenty minutes and 3.8 GiB to simulate between 10 and 15 s, with 14 to 16 times the steady packets. We guess that queued states have become smaller.
The limit on effort might have let it run for over an hour, so the test now allows less memory. It still shows only that the backlog grows, and not that the founding never ends.
