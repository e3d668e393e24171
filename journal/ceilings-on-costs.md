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

## Wrong guesses

That three nodes would do. A side of one node cannot save a write in a cut.

It caught its first change within the hour: the [traces of removals](traces-of-removals.md) took a removal from 163 allocations to 187.
