---
topic: Speed and scale
summary: "a test counts what each kind of request takes."
---

# A test puts ceilings on what a request costs

*2027-01-10. Status: current.*

**Decision.** `crates/protocol/tests/costs` drives six nodes as the server does, and counts allocations, decodes, encodes, messages and bytes for each kind of request. It does so with and without deadlines, and in a cut. Each count has a ceiling, 5% above it.

## The problem

No test bounded what an operation costs, so each fix could make it dearer unseen. Times vary by half on a busy machine, and a virtual machine has no counters of instructions.

## Options

| Option | Verdict |
|---|---|
| Count in the simulator | Its ledger and its history allocate far more than the nodes do, and it takes a frame's items one by one |
| Callgrind on real nodes | It includes the front door and the disk. But it slows a node so much that batches and timers no longer resemble a real one's |
| **A driver of its own, with a virtual clock** | Chosen. It repeats exactly, and its first counts for an add (151 allocations, 10 decodes) matched those of real nodes (156 and 11) |

It leaves out the front door and the storage engine, and its carts are all short and cool. So it guards against regressions, and does not replace the benchmark.

## Counts

For each request, as the test began (`a37897fa`), and after ballots, shipments, slots and cheaper rows. Ceilings were raised for those in bold.

| | Allocations | Decodes | Encodes | Messages | Bytes sent | Bytes logged |
|---|--:|--:|--:|--:|--:|--:|
| Read | 11, 4.2 | 1, 0 | 0, 0 | 2, 0.1 | 89, 37 | 0, 0 |
| Add | 151, 41 | 10, 2 | 4, 4 | 4, 0.4 | 437, 327 | 587, 587 |
| Set | 195, 104 | 10, 2 | **4, 5** | 4, 0.5 | 465, 364 | 650, 656 |
| Read, with a deadline | 86, 7.2 | 2, 2 | 0, 0 | 2, 0.1 | 89, 37 | 0, 0 |
| Add, with a deadline | 221, 101 | 28, 24 | 4, 4 | 4, 0.4 | 437, 327 | **758, 797** |
| Removal, with a deadline | 259, 259 | **25, 45** | **4, 16** | 4, 0.7 | **376, 474** | **770, 1,232** |

Increments and keyed adds moved as adds did. An edit of a cart with a deadline got dearer because it now saves a step, which keeps the deadline through a split.

## Wrong guesses

That three nodes would do. A side of one node cannot save a write in a cut.

It caught its first change within the hour: the [traces of removals](traces-of-removals.md) took a removal from 163 allocations to 187.
