---
topic: Testing
summary: "every test is a job, longest first, and those with real clocks have cores of their own."
---

# Every test is a job in one pool, and tests with real clocks have cores of their own

*2027-01-08. Status: current.*

**Decision.** `scripts/test` runs each Rust test as a process, longest first, beside the lints and the planted bugs. Five eighths of
the cores, in groups of four, go to tests with real processes and to nothing else. The storms have their own build, and start
while RocksDB compiles. No test was dropped or loosened.

## The problem

The suite took forty minutes on 32 cores. `cargo test` ran 52 programs in turn, and the planted bugs were 964 runs in series.
These are its parts from a fresh clone, each measured once on a machine that was saturated by other work:

| Part | CPU seconds |
|---|--:|
| The build, with RocksDB | 4,650 |
| Simulations and models | 3,100 |
| The storms, and their build | 2,200 and 800 |
| Live tests, which mostly wait: 3,700 s in all | 1,800 |
| The planted bugs, with their build | 640 |
| Lints, and installing clients | 360 and 170 |

That is seven minutes of 32 cores. But one storm, in which 600 nodes found a cluster, takes 620 to 650 s of one saturated core.
It is the critical path, so it and its build outrank all other batch work.

## Options

| Option | Verdict |
|---|---|
| cargo-nextest | Not tried. It starts no test until all are built, which puts RocksDB before the longest storm. It also runs no doc tests, and pins no cores |
| Run the 52 programs side by side | Not tried. Each takes every core, and starved clusters fail |
| Nice the batch work, and pin nothing | Not tried. Live tests would still starve each other, as the test of overload does on purpose |
| **A pool of our own** | Chosen. On under seven cores, live tests and batch work take turns |

What each further step gained by itself:

- The planted bugs side by side, with each story's clean run made once: two minutes for all 462, build included.
- Not sorting a read's holders again for each mark: the founding storm fell from 695 to 624 CPU seconds, in runs made at the same time.
- The `sim` profile for the storms, and no incremental compilation: not measured apart.

## When the suite had grown

With 2,668 tests, a run with a warm build took 1,341 s. All but one seed had ended by 754 s. A fresh run that was stopped at 16 minutes showed where the rest went:

| Waste | Cure | What it gains by itself |
|---|---|---|
| Batch work kept to twelve cores from the start, and a job stayed on those after the live tests had ended | Running jobs are moved, and have every core while no live test waits or runs | Not measured |
| A storm of 115 CPU seconds took 719 s, among searches with a thread for each core | Those run under the idle policy, and take no other job's place. Long single threads outrank short ones | Not measured |
| The searches had the ordinary profile | They have the `sim` profile | 60 seeds took 16.4 s for 20.4 |
| The simulator's tests had the system's allocator | They have its command's | The C library had 12% of a profile, a third of that for copying |
| The checker's model judged 1,000 histories for each flaw, to find five | It stops at five | Up to 94 CPU seconds |
| A test waited 120 s for a removed node to listen, which had exited | The wait ends with the process | Two minutes of four cores |
| Line tables in three builds of the protocol, and one more program to link for one storm | Dropped | Not measured |

Two single threads are now the critical path. The cut of 600 nodes takes 575 to 615 s after its build. None of its own functions has over 5% of its profile, so we left it.
The seed with [a link that stays full](slow-or-cut.md#a-link-that-stays-full) took 775 s in the ordinary profile.

All 27 tests that have a group to themselves then passed once on two cores.

## With 3,800 tests

A run took 1,092 s, and its record showed that the order was the trouble, not the work:

| Waste | Cure |
|---|---|
| Three new long tests were not in the list of times, so they started last. All other live tests had ended by 525 s, and the last took until 694. A storm of 175 s ended 106 s after everything else | The list was made again from that run |
| That one live test kept batch work off all twenty cores | A group goes back to batch work once it is empty and no live test waits |
| With a warm build, the longest storm waited 147 s for a place that shorter jobs held | The longest jobs wait only for each other |

None was timed by itself. `scripts/test quick` is every simulated test that is too short for the list of times, and a few live ones. A list by hand would go stale.

## Left undone

The founding storm first spends some 95 s on a second cluster, to learn what steady traffic is. That could run beside it. But a storm's
limit on memory is on its whole process, so the verdict could change. The rest of its profile is flat.

On two cores that other work was also using, the scenario of a data center's rejoin failed its one run: it sent 4.09 times what had
changed, and its limit is 3.75. It passed both of its runs on four such cores. The cause has not been traced.

## Wrong guesses

- That long tests should all outrank the builds. The searches are long because they have a thread for each core, and would
  have crowded out the one thread that matters.
- That one core for each live test is enough, as `cargo test` gives. Three copies of the test of joins and leaves with six owners,
  on three cores, left writes unanswered for 5 s in 16 of 18 runs. Tests that keep a core or more busy now get four. Why those writes
  waited so long has not been traced.
