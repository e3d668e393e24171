# Simulating the real node

**Problem.** Real processes give a few fault schedules a minute, and none can be repeated. Our first design passed 20,000
random schedules of a model and was wrong all the same. So we wanted the production code itself under test, by more than one
kind of search, with proof that the checks can fail. The figures are in `docs/results/simulation.md`.

## One cluster, four ways to drive it

`Cluster` runs real `Node`s and offers faults and clients as plain methods. Random search, hand-written stories, exhaustive
search and the fuzzers are all short programs over it, so every one of them gets every check.

**Two checkers, not one.** The history checker sees what clients see, and must allow for doubt: it excuses most retries
that meet a partition, and any write once W disks have been lost anywhere. The ledger reads every disk after every sync, so it
knows *which* copies were destroyed, and it fails at the step that does the harm and not seconds later. It shares `Row` with
the store, which is why it cannot replace the other. Each has found real bugs.

**Few faults to a seed.** With everything allowed at once, most runs are so broken that everything is excused. So a seed
allows 2 to 20 kinds of fault; one in ten has a single crash or pause, which is all that an idempotency key must survive.
Durations are spread evenly over orders of magnitude, requests crowd round each fault, and some faults are aimed at a write
that is under way.

## Exhaustive search

1. **A model in stateright or TLA+.** Unbounded interleavings, but of a second program; the handoff has changed its messages
   once already, and a model would have gone on passing. Not built.
2. **Every state of the real code.** Needs states that can be copied and hashed. The issuer is small enough: 789,456 states
   for three requests and two mishaps (`replica/issuer/model.rs`). A whole node, with its clocks and estimates, is not.
3. **Every run with at most k departures from the usual course**, on whole nodes, each run from the start. That costs under a
   millisecond with four nodes, so k = 2 fits in CI. It is exhaustive only up to k, and says so.

We use 2 for leases, and 3 for leases and handoff.

## Planted bugs

A cargo feature would put two dozen `if` lines in the product's most delicate functions. Patch files leave it clean, but need
a build each and break when any nearby line changes. Instead a script inserts all the bugs into a copy, each after one short
piece of text and behind an environment variable: one build, and nothing to enable by accident.

They were worth more than we expected. Three of the first 22 were **missed**, each by a story that passed for the wrong
reason: in one, the wiped node could not vote only because its paused coordinator happened to be its neighbour. Later a new
first round in the handoff silently emptied two more stories. That is why the script runs in CI.

They also measure random search, and agree with the design's warning: in 5,000 seeds it finds 14 of the 22. It does not find
the acknowledgement from before a wipe, which takes five events in order within two seconds.

A narrow window needs a fault that is aimed at it. A read gathers a large cart's labels for only a few round trips, and faults at
random times made one start again in 9 runs of 2,000. Now, in a fifth of the runs, the request for labels itself may kill or cut off
the holder, or cut off the coordinator: 49 runs of 2,000.

## Wrong guesses

- We expected the untested node to fail most seeds. It passed the first thousand; its bugs showed at 1 in 15,000 to 1 in
  150,000. CI's 2,000 seeds would have found none of them, so each has a story of its own, and any change to the protocol
  deserves `scripts/simulate search 100000`.
- We expected the bugs to be in handoff and catching up, which have the most states. Three of seven were in idempotent retries,
  the one part with a proof at the top of its file. The proof was sound; the bugs were all in what happens when it does
  not apply: no majority, or no rounds left.
- Five alarms were the simulator's own. It emptied a data center before the cluster was founded and then demanded founding;
  it left a removed node switched off with the only copy of a W=1 write; it compared disks while a batch was in flight; it
  wanted six copies on five homes after a crash; and its operator never removed a leaver whose one witness had been wiped.
  That last correction at first excused too much: it applied once *any* disk had been lost, and so hid a bug in which the
  witness only crashes ([bugs.md](bugs.md)). It now applies only when a node that may have heard has lost its disk.
- A sixth was the ledger's. It counted a key's homes when a release reached the disk. In seed 2367734 a data center was empty, a node
  rightly handed a write to the two homes that there were, and a third joined 2 ms later, before the sync. It now counts them at
  the release, which also stops a ring that shrinks meanwhile from excusing anything. The planted bugs are all still caught.
- We took 230,000 clean seeds for good evidence. Reading the code then found two stale reads in that same commit. One needs a
  sync that takes seconds, a handoff and a change of ring back again, all at once.

## Failures that the checks do not excuse

One seed founded a second cluster: both nodes that remember were down, the third was wiped, and new nodes made up half of the
seeds. Asking for more than half would have passed that seed and fixed nothing; `catching-up.md` has what was done.

Another: at W=3, two homes lost their disks together and caught up from each other, since N−W+1 is one. A node now syncs with all N−1
others, as it already did at W=2. The price is at N=6 and W=4: no voting after a restart while a data center is out.

A third: a node's clock stands still while it is paused, so that its peers are not blamed for the pause. But that also kept its
suspicions fresh. It woke nine seconds later, sure that two homes were still dead, and doubled a retry. We could have made every claim
wait for suspects, but that would slow each keyed write for the whole of a split. Instead a pause of over 300 ms starts every silence
again, which costs only the first moments after waking.

## What it cannot see

*Superseded in part by [simulating slowness](simulating-slowness.md).* Computing takes no time, so overload, pacing and hedge budgets are hardly reached. The transport, the storage engine and the
front doors are outside it. Clocks drift by 1% and jump forwards only, as the node is given a monotonic one.
