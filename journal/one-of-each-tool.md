---
topic: Testing
summary: "one cluster launcher, admin client and plotter replaced three or four copies of each."
---

# One launcher, one admin client and one plotter

*2027-01-04. Status: current.*

**Decision.** `cartwheel dev`, the tests and the benchmarks start their clusters through one crate, `launcher`. Every
tool reaches the admin API and parses metrics through another, `admin-client`. Every plot is drawn by the `plotters`
library. The copies that they replace were last at `0442714`.

## The problem

Each tool had grown its own copy of the same few jobs, and the copies had drifted. For example, the test harness had
learnt that a node needs its simulated delays [from its first packet](pacing.md#why-moves-ran-at-the-slowest-pace), but
`cartwheel dev` still sent them after the start.

| Job | Before | Now |
|---|---|---|
| Start a cluster on one machine | `cartwheel dev`, the harness, and a Python script | `launcher` |
| Call the admin API | Three wrappers of `ureq`, and one of Python's `urllib` | `admin-client` |
| Parse `/metrics` | Four parsers | `admin-client` |
| Plot a run | Two hand-written SVG writers, and matplotlib | `plotters`, behind the harness's `Plot` |

## Choices

We decided these by argument, and built no rival.

| Question | Chosen | Passed over |
|---|---|---|
| How is no node left behind? | A shell leads the nodes' process group, and kills the group when its input closes, as the harness did. | `cartwheel dev` had each node stop when its own input closed. A paused or hung node cannot do that. |
| Does the launcher record faults for the checker? | No. The harness wraps the launcher, and gives tests only read access to it, so every fault goes through code that records it. | Recording in the launcher would make the product depend on the test tools. |
| Does the admin client use the server's JSON types? | No. It has its own small `Status`, and callers may name any other type. | Sharing the types would make the load generator and the harness link RocksDB, and would tie them to one version of the server. Benchmarks compare old builds with new ones. |
| Which plotting library? | `plotters`, with only its SVG output. It adds three small crates. | matplotlib would have made the Rust tests depend on a Python package.  |

Because the plotter and the parser are in Rust, the Python scripts for [runs on many machines](../bench/fleet/README.md)
became `cartwheel-fleet` and the scenario `many-nodes`. On the records of one short run, the old and new reports gave
the same figures. The sampler and the report have since gone back to Python, since [they change with each question](where-the-time-goes.md), and only the drawing is in Rust.

## What stays separate

- **Two more HTTP clients.** The load generator's must be fast. The harness's [must never resend a
  request](fault-runs.md#choices), and must tell "never sent" from "no answer".
- **`bench/fleet/nodes`**, a short shell script that starts nodes on a remote machine. Its nodes must outlive the
  command that started them, which is the opposite of what the launcher guarantees.
- **Three checkers.** [The history checker](history-checker.md), [the load generator's](load-generator.md) and [the
  simulator's ledger](simulation.md) each see something that the others cannot.
