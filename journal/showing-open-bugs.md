---
topic: Testing
summary: "a test for each, and the two that no run shows."
---

# Showing the open bugs of load and delay

*2027-01-09. Status: current.*

**Decision.** A bug that was seen as a time on busy machines gets a test in simulated time, or a count. Each test first passes its control. A model wrote them, and chose the limits that no guarantee gives.

## Shown

Each figure is from one simulated run.

| Bug | Control | With the trigger | Limit |
|---|---|---|---|
| `HSET` waits for slow owners | In time with quick disks, and so is an add with slow ones | Late, if a read of the disk takes 3 s | 2 s |
| Busy nodes recover slowly | At 25 ms an event, a strict read of all owners works | It fails 6 s after a restart | Chosen |
| 105 nodes do not settle | They do across 1 MB/s | Not within 300 s across 20 kB/s, once the far 35 have restarted | Chosen |
| A rejoin stalls a busy cluster | Read p99 is under 50 ms before and during the cut | 2 s after it | 200 ms, chosen |
| A holder tells every member | At most 15 of 29 | All 29, once all have read the key | Half, chosen |
| A slow peer closes the door | No request waits for credit | 11,948 do | 512 |
| Edits of one key wait in line | 30 are in time | 1,000 are not | 2 s |
| Large carts delay others | 14 ms beside 30 small carts | 118 ms beside 30 full ones | 50 ms |
| Idempotency keys take disk | A write adds 5 bytes | 111 more | 40, chosen |
| A refill stays at the floor | 60 MB take 4 s with a raised floor | 114 s | 9 s, the pace of 50 GB in two hours |
| A replaced process is slow to exit | 2 s after a heal | Up to 10 s if every member has moved | 5 s, chosen |

Three more are counts, outside the simulator:

- On a path that drops large TCP packets, the link is reset before the first large message arrives.
- A pipeline of 20 adds to one key makes one write. One of 5,000 made ten in a row, and the next key's reply waited for them.
- 2,000 connections are let in and use their allowance, which is twice a budget of 32 MiB. The test does not wait the 2 s after which stalled ones would be closed.

The simulator charges for events and for the bytes of messages. So the tests of busy nodes, the rejoin and large carts show those symptoms, but do not prove that real machines had the same cause.
No test covers a flood that shares a token, or the processor time of idempotency keys.

## Not shown

**Wrong reads after an overload of 600 nodes.** The real run needs a fleet, and was [repeated only later](results/fleet.md#600-nodes-on-the-channel), with no wrong read. In the simulator:

- Every node took 50 ms an event, under thousands of keyed writes. Reads came during and after that. All 12,000 were right with 120 nodes and quorum reads. With 45 nodes, all 4,500 were right with quorum reads, and all 4,500 with local reads.
- In the real run, 29 of the 30 carts that were checked had the same owners. So we swamped three owners of 600 nodes until writes went to fallbacks, and kept the hints from them. A read through each node was right, with either kind of read.
  That took ten minutes, so `every_node_finds_the_writes_that_swamped_owners_still_lack` has 45 nodes.

On one machine, 120 real nodes [read right after an overload](overloads-that-end.md#options). A run of `d4711b82` with 300 showed nothing either way. It shared 16 cores with much other work, and had saved only 99 of 240,000 writes 15 s after the overload, too few to read.

**Recovery that sends ten times what differs.** `churn_during_an_outage_moves_no_more_than_twice_what_the_two_do_apart` is the story that once showed it. It passed under eight further seeds.
