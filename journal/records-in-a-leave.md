---
topic: Carts and causality
summary: "a leaver sent each idempotency record once, to its successor."
---

# A leaver's idempotency records go only to its successor

*2027-01-05. Status: superseded by [receipts](receipts.md). It changed one rule of [merging retried writes](twins.md).*

**Decision.** An owner that gives up a partition delivers the partition's idempotency records to the new owners in its own data center, and to nobody else.
It asks before it sends a large chunk of them. Whole partitions are no longer held to the pace at which handoffs of hints begin.

## The problem

A node that left after 2.4 million writes with idempotency keys sent 7.3 million records, two thirds of them to other data centers whose owners already had them.

## Why one copy is enough

Two attempts at a write are found to be twins because each one's record is on a majority of the key's owners, and two majorities share an owner. If each owner passes its
records to whoever takes its place, a record stays on as many owners as it was, in the same data centers. A record that is not yet on a majority is in the log of
undelivered records, and still goes to every owner. If the leaver's data center has no owner left, all the owners get its records.

The model in `idempotency/model.rs` now hands records from each owner to its successor alone, and replaces one owner or all three. It finds no wrong cart.

## Two more causes

- **Refused chunks were sent again.** A successor refuses records until it has fetched the partition, and whenever its pacer has no credit. In the simulator 100 records
  were sent as 200. A chunk of 32 records or more now waits until the owner has accepted an empty one.
- **A leave could not take under 30 s.** After an outage every node has hints, so each may begin only a thirtieth of its partitions' worth of handoffs a second. That limit also
  applied to a leaver, which must hand off every partition that it has. It now applies to hints alone.

## Results

One of three nodes left while a fourth took its place, under 15,000 operations a second, on a quiet machine with six cores.

| | Before | After |
|---|--:|--:|
| With 70,000 records: the leave's time (four runs each) | 46 s (45 to 46) | 16 s in all four |
| With 2.4 million records: records sent | 7.3 million | 2.4 million |
| With 2.4 million records: the leave's time | 45 s (one run) | 19 and 22 s |

The first row was measured before the last change below.

**Two wrong guesses.** The first version took 100 s with 2.4 million records. We blamed the way that the successor's pacer was charged, and changed that: 102 s. We blamed
the pause after a refusal, and spread it out: 97 s. Only then did we watch the counters during a leave. The records had all been sent early on. The leaver was passing over one busy partition's
log for the owners that did not need it, at one chunk in each beat. It now does that as fast as its pacer allows. We kept both earlier changes, and did not measure them apart.

## What we did not cure

An outage within 65 minutes of a restart still replays every record, which was 8.3 times the usual bytes in one run. A node cannot tell at its start whether its disk is an
old copy, so for that long it does not count towards a majority. We weighed two cures on paper.

| Option | Verdict |
|---|---|
| Count at once in the partitions where catching up fetched no row | It passes a test that restarts idle nodes. Under load every partition differs after a restart, so it would gain nothing in practice. |
| Number each run of a disk, have the other owners store the number when the node catches up, and mark the disk at a clean stop | A marked disk whose number no peer has seen exceeded has forgotten nothing. This covers rolling restarts, though not crashes. It adds stored state to the rules for a node's identity, and needs a model of its own. |
