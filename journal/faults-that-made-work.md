---
topic: The network
summary: "why a heal stalled, and what each cure gained."
---

# A cut and its heal no longer multiply a read's work

*2027-01-08. Status: current. [Two more causes of the stall](rejoins-that-end.md) have since been found.*

**Decision.** A late peer gets little credit, a busy voter is waited for, and a short write makes no holder beyond a healing cut. An owner fetches no hint that it has. Background work follows idle time.
A read in a rejoin now asks one remote node. **The target is still missed.** A node has no processor time to spare at the target's rate, and the heal of a long cut still stalls at lower rates.

## The problem

At 11,667 operations a second a node, reads [stalled for 3 to 52 s](homes-and-holders.md#through-a-cut-at-the-targets-rate) around a heal. We profiled six one-core nodes, and logged whom one read in 64 had asked.
A healthy node was already 60 to 90% busy. The fault then added work in seven ways, and each made the others worse.

These figures are single runs on a machine with a load of 30 to 150, where an operation cost twice what it does on an idle one. Trust the counts and the shares more than the times.

| What made work | Change | Its gain alone |
|---|---|---|
| In the 1.6 s before a cut is known, each mirror was queued a whole window, 256 KB. The heal replayed that ahead of every read | A late peer's credit is 32 KB | The heal's worst 2 s had a read p99 of 135 ms, from 410 at a lower rate |
| Short writes under way at the heal went to the owners that had come back. All six nodes became holders, so each read had to hear three owners | A short write spares a node that is away or has just returned, if W others are prompt | 2 holders of a partition, from 6 |
| In an overload every peer is late, so a read asked both voters, and each holder in place of its backer | A peer that keeps answering is waited for, up to 400 ms. Its queue is remembered for 2 s | 1.1 questions a read in the simulator, from 2. With the change above, 1.0 remote answers in a rejoin, from 2.0 to 3.2 in a saturated one |
| A hint's digest is that of no owner's row, so the owners in reach fetched every hint, each second | A hint is [listed by its deltas' digests](../crates/protocol/src/store/causes.rs) | 100 fetches a second on each node, from 1,800. About 3.5% of its time |
| The returning owner pulled every row from the other owners, and then fetched every hint too | It [takes over a forerunner's cursor](../crates/protocol/src/repair/forerunners.rs) | Fetching after a cut of 12 s took 5 s, from over 15. With the change above, a rejoin sends 3.4 to 4.0 times what changed, from 6.3 |
| Pulls began at 4 MB/s, which is most of a core, and lateness took 0.7 s to cut that | A busy node begins at the floor, and speeds up only while it is idle a fifth of the time | Not measured alone |
| Every beat looked at each of 7,000 strays, and an overloaded node looked through its requests without pause | Both rest in proportion to their number | They had taken 3.5% and 8% of the node's time. The second now takes about 3% |

Three more changes are for the slowest read in a hundred:

- Three reads in a hundred get back a cart of about 2 KB. That took a stream, where a loss costs a round trip, and a pipeline's replies wait for each other. Such an answer now goes as [several datagrams](../crates/protocol/src/pieces.rs).
  Their p97 fell from 55 to 42 ms, which is that of other reads.
- A read leaves a stalled voter 30 ms beyond the round trip, not 50. As a cut began, the large side's worst 2 s had a p99 of 81 and 102 ms, from 97 to 122.
- Up to 2,048 requests that wait for one peer's credit no longer close the door on other clients. A request whose client left while it waited there is not begun. Only tests show these two.

## On a machine that ran nothing else

Three saturated nodes, in alternate runs, did 31,200 operations per CPU-second (30,400–33,100) at `95a5912a`, and 25,700 (15,500–28,400) at `2250c305`. That commit also takes a frame's work as one event, which gained 2 to 7% by itself.
So an operation takes 32 µs, ten times the roofline of 3.3 µs.

With nine nodes, the same commit was 60 to 96% busy at the target's rate with no fault, depending on the host's other tenants. It had the first, fourth and last two changes of the table. Through an outage of 30 s its worst read p99 was 24 s for a cut, and 1.1 s for a kill.

`fc80d465` has all these changes, and also stamps, receipts, pairs and the new types. Saturated, it did 24,300 operations per CPU-second (23,100–25,000), and `2250c305` 25,900 (21,500–26,500). So the earlier gain is gone,
and we have not found which change took it. An operation takes 41 µs, twelve times the roofline. These are its runs through an outage from 21 s to 81 s, one of each. Nothing was wrong, refused or unanswered.

| Rate for each core | Fault | Read p99 in each 10 s, ms | Worst write p99 |
|--:|---|---|--:|
| 11,667 | Cut | 367, 700, 3,572, 328, 91, 340, 174, 198, 11,928, 12,911, 13,304, 10,813. The load fell behind | 6,193 |
| 11,667 | Kill | 610, 737, 696, 696, 975, 1,028, 1,794, 16,908, 17,039, 6,750, 3,899, 6,029 | 7,176 |
| 5,000 | Cut | 36, 39, 1,712, 44, 43, 43, 44, 43, **30,278, 25,297, 18,874, 10,158** | 9,568 |
| 5,000 | Kill | 41, 45, 72, 71, 61, 66, 62, 55, 103, 108, 80, 61 | 125 |

**So a minute's cut still stalls at the heal, at under half the rate, and that cause is not found.** Our own runs cut for 12 to 30 s, to save time, and at such rates never showed it.

## Where it departs from the design

The design counts `Store`s by their numbers in each session, so that no owner is listed what it was sent. A delta's digest needs no session and no defence against reverts: "I have merged these bytes" is true or not.
But it serves only hints, so ordinary writes are still listed. A forerunner's cursor is not in the design either. **The model was not extended for these.** Each has a story with a planted bug.

## Not built, since it would not pay

| Idea | The most that it could save, by the profile |
|---|---|
| Counting ordinary `Store`s | 3% of a node's time, and 20 bytes for each change and owner. The bytes may matter at 600 nodes |
| One bit for a key with no news | 1.2% for the lookup, and 2% for the 5% of reads that get a row |
| `Stored` as a count | 2 to 3% |
| Hints kept as whole batches | 3%, in an outage |

## Tried, and left

- **Turns of 1 ms, not 2.** The median read was 2 ms sooner and the node 6% busier. The p99 did not move beyond the noise.
- **Larger thread caches in jemalloc:** −1% and +2%.
- **Shrinking a late peer's window, as TCP does.** It halved the stall, but reads then waited for the window to grow. Now the window is kept, and only withheld.
- **Preferring a prompt voter to a busy one.** The one that was left alone looked prompt at once, so reads went back to it and asked both: 1.6 questions a read.

## Wrong guesses

That pulls caused the stall. They were at their floor, and took 9% of the time. The reads were dear for as long as the pulls lasted.

That some function would stand out. None of ours takes 3%. Rendering replies takes 8%, merging 9%, a read's bookkeeping 12%, a write's 15%, the log 6% and system calls 16%.
