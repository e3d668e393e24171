# Random search uses every feature

*2027-01-09. Status: current.*

**Decision.** Two searches cover what the simulator's lacked. [One on real nodes](../testing/features/README.md) has every feature and both doors. [A profile of the simulator's](../testing/sim/src/search/households/mod.rs)
has merges, checkouts, their retries and deadlines, and runs the server's own steps of a merge.

## The problem

An hour of independent testing found nearly seventy bugs in 0.2.0 that 2,822 checks had passed. Nearly all lay in merges, checkouts, Redis's types, scripts or the feed, or where one of those met expiry or a join. Random search had none of them.

## Options

- **All in the simulator.** Scripts, transactions and the feed are the front doors' work, on Tokio and real clocks. That would be a rewrite.
- **Only real nodes.** A run takes a minute or two, has a handful of faults, and cannot be repeated exactly. The recorder that independent testing by a model had written was adapted: it shares [its cluster](../testing/recorder/lib/stage.py)
  with the older recorder, and gained a count of nodes, overlapping moves, changes of data centers, full disks, and the check that no read is refused with R owners fit to answer.
- **A copy of the merge's steps in the simulator.** That was built first, and was out of date within minutes, by a fix to the real one. So the steps moved to [the protocol's crate](../crates/protocol/src/errands/merge.rs), behind a trait that both doors
  implement. Of a checkout the simulator shares the write, and has a loop of its own. It gives deadlines as its other shoppers do.

The profile has seeds of its own, from 300,000,000,000, so that the others keep their runs. It has the default quorums, no wrong clock, no snapshots, and at most one lost disk. It judges where each unit ends, and no read before that.
With `max` and `plain`, no two carts begin with the same item.

## What it found on the newest build

| What | Fault | Found by |
|---|---|---|
| Two merges at once double a line that only one names as `plain`. One copies it and the other adds it | None | The simulator, in 17 runs of 1,200. Then real nodes, in 24 stories of 752 |
| A checkout between a merge's claim and its clearing gets the lines, which move as well | None | The simulator, in 61 runs of 1,200. Then real nodes, in 31 stories of 752 |
| The feed ends with `delete`, and no contents, for a key that expired | None | Real nodes, in about half of all runs |
| What is put back after a checkout's retry undoes a removal whose context had seen it | Cut | Real nodes, once |
| A read in a pipeline with `CART.ADD` shows that add without a write that had its turn before it | None | Real nodes, once |

The story `crossing` was written to confirm the first two on real nodes.
