---
topic: Testing
summary: "the production protocol runs from a seed under two checkers, and planted bugs prove that the checks can fail."
---

# Simulating the real node

*2027-01-04. Status: current. [A later entry](simulating-slowness.md) adds slow links, disks and processors.*

**Decision.** The simulator runs the production protocol code on a virtual clock, network and disk, so every run can be
repeated from its seed. We drive it by random search, hand-written scenarios, exhaustive search and fuzzing, and judge
every run with two checkers. Planted bugs prove that those checks can fail.

The figures are in [the results](results/simulation.md).

## The problem

Real processes give us a few fault schedules a minute, and none can be repeated. A model is not enough either: [our
first design](starting-design.md#designs-rejected-before-any-code) passed 20,000 random schedules of its model, and was
still wrong. So we wanted the production code itself under test, by more than one kind of search.

## One cluster, four ways to drive it

The simulator's `Cluster` runs real `Node`s, and offers faults and client requests as plain methods. Random search,
hand-written scenarios (*stories*), exhaustive search and the fuzzers are all short programs over it, so each gets every
check.

**There are two checkers.** [The history checker](history-checker.md) sees only what clients see, and so must allow for
doubt. For example, it excuses any write once W disks have been lost anywhere. The *ledger* reads every disk after every
fsync. So it knows *which* copies were destroyed, and it fails at the step that does the harm instead of seconds later.
But the ledger shares the `Row` type with the store, so it cannot replace the history checker. Each has found real bugs.

**Each run has few kinds of fault.** With every fault allowed at once, most runs are so broken that everything is
excused. So each seed enables 2 to 20 kinds. One seed in ten has just a single crash or pause, which was all that an
idempotency key had to survive in version 0.1. Fault durations are spread evenly over orders of magnitude, requests
cluster around each fault, and some faults are aimed at a write that is under way.

A narrow window needs a fault aimed at it. For example, a read fetched a [large cart's](large-carts.md) fields for only
a few round trips, and faults at random times interrupted that in 9 runs of 2,000. When we let the fetch itself trigger
a kill or a cut, in a fifth of the runs, that rose to 49.

## Exhaustive search

| Option | Verdict |
|---|---|
| A model in stateright or TLA+ | It covers every interleaving, but of a second program. Handoff had already changed its messages once, and a model would have gone on passing. Not built. |
| **Every state of the real code** | This needs states that can be copied and hashed. The issuer of dots is small enough: 789,456 states for three requests and two faults (`issuer/model.rs`). A whole node, with its clocks and estimates, is not. |
| **Every run with at most k departures from the normal course** | This works on whole nodes, replaying each run from the start. A run takes under a millisecond with four nodes, so k = 2 fits in CI. It is exhaustive only up to k. |

We use the second for issuing dots, and the third for both issuing and handoff.

## Planted bugs

To prove that the tests can fail, we plant bugs in the store and require each to be caught.

| Option | Verdict |
|---|---|
| A cargo feature for each bug | It would put two dozen `if` lines into the product's most delicate functions. |
| A patch file for each bug | The product stays clean, but each patch needs its own build, and breaks when any nearby line changes. |
| **A script that inserts all the bugs into a copy of the code** | Chosen. Each bug follows one short piece of text, and is switched on by an environment variable. There is one build, and nothing in the product to enable by accident. |

Planted bugs were worth more than we expected. Three of the first 22 were **missed**, each by a story that passed for
the wrong reason. In one, a wiped node was prevented from voting only because its paused coordinator happened to be its
neighbour. Later, a new first step in handoff silently made two more stories test nothing. That is why the script runs
in CI.

They also measure random search, which found 14 of those 22 bugs in 5,000 seeds. It did not find the acknowledgement
from before a wipe, which takes five events in the right order within two seconds.

## Three failures that changed the design

- One run founded a second cluster. Both nodes that remembered the first were down, the third was wiped, and new nodes
  made up half of the seeds. Requiring more than half would have passed that run and fixed nothing. [Catching
  up](catching-up.md#founding) has the real fix.
- At W = 3, two owners lost their disks together and caught up from each other, since N−W+1 is then one. A node now
  compares with all N−1 other owners, as it already did at W = 2. The price is paid at N = 6 and W = 4, where a node
  that restarts while a data center is out cannot vote.
- A node's clock stands still while it is paused, so that it does not blame its peers for the pause. But that also
  preserved its old suspicions. One node woke after nine seconds, sure that two owners were still dead, and doubled a
  retry. We could have made every [claim](idempotency.md) wait for suspects, but that would have slowed each keyed write
  for the whole of a split. Instead, after a pause of over 300 ms a node measures every peer's silence afresh, which
  costs only the first moments after waking.

## Wrong guesses

- **That the untested node would fail most seeds.** It passed the first thousand, and its bugs showed in 1 of 15,000 to
  1 of 150,000. CI's 2,000 seeds would have found none of them. So each bug gets a story of its own, and any change to
  the protocol deserves `scripts/simulate search 100000`.
- **That the bugs would be in handoff and catching up**, which have the most states. Three of the first seven were in
  retried writes, the one part with a proof at the top of its file. The proof was sound. The bugs were all in cases that
  it did not cover: no majority, or no rounds left.
- **That 230,000 clean seeds were good evidence.** Reading the code then found two stale reads in that same commit. One
  of them needs an fsync that takes seconds, a handoff, and a ring that changes and changes back, all at once.
- **That every alarm was the store's fault.** Five were the simulator's own:
  1. It emptied a data center before the cluster was founded, and then demanded that it be founded.
  2. It left a removed node switched off with the only copy of a write at W = 1.
  3. It compared disks while a batch was being written.
  4. It expected six copies on five owners after a crash.
  5. Its simulated operator never removed a leaving node when the only node that knew of the departure had been wiped.
- **That our correction to the fifth was safe.** It applied once *any* disk had been lost, and so hid [a real
  bug](bugs.md#membership-and-identity) in which the node that knew merely crashes. It now applies only when a node that
  may have known has lost its disk.
- **That the ledger could count a key's owners when a deletion reached the disk.** In seed 2367734 a data center was
  empty, a node rightly handed a write to the two owners that existed, and a third joined 2 ms later, before the fsync.
  The ledger now counts the owners when the node decides to delete. That also stops a shrinking ring from excusing
  anything, and all planted bugs are still caught.

## What it cannot see

The real transport, the storage engine and the HTTP and Redis front ends are outside the simulator. Its monotonic clocks
drift by 1% and jump only forwards. In version 0.1 computing also took no time, so overload, pacing and the hedge budget
were hardly tested until [slowness was added](simulating-slowness.md).
