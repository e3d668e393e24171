---
topic: Clients and operators
summary: "why each that belongs to no larger design is off by default."
---

# Small switches are off unless they are safe for everyone

*2027-01-08. Status: current.*

**Decision.** A switch is off if it would expose data, lose some, or surprise whoever had not heard of it. This entry gives the reasons for those that belong to no larger design.
None is there for speed, so none was timed, and the alternatives below were not built.

## `--allow-unauthenticated`

A node with no tokens obeys whoever can connect, who can then read every cart. That suits a trial on loopback, and a benchmark's closed network, as in `bench/fleet`.

| Beyond loopback, with no tokens | Verdict |
|---|---|
| Start, and warn | One forgotten flag exposes every cart, and the node looks healthy |
| Never start | A network that admits nobody else would still need tokens on every node and client |
| **Refuse, and name both ways out** | Chosen. The switch conflicts with `--tokens-file`, so it cannot weaken a node that has tokens |

Such a node also goes without [the limits on strangers](strangers.md), and cannot [share itself by token](sharing.md).

## `--stop-with-stdin`

A launcher that is killed cannot stop its nodes, which then keep their ports and disks. With this switch a node stops when its standard input ends, and the kernel closes the launcher's pipe however that dies.
[`cartwheel machine`](machines.md) passes it to each of its nodes. It cannot be the default, since a service's standard input is at its end from the start.

## The others

| Switch | Gains | Off because |
|---|---|---|
| `restore --drill` | A restored copy that no new node joins by mistake | After a disaster, a machine with no copy would strand its writes |
| `--yes` | A leave or a removal with no terminal | A wrong name takes out a healthy node or data center |
| `import --delete-extra` | An exact copy of Redis, on [a second run](import.md) | It also deletes carts that only Cartwheel ever had |
| `object put --blind` | No read before the put | The old versions stay as siblings |
| `object get --raw` | The exact bytes | It cannot show siblings |
| `repair --no-wait` | A command that returns at once | Success then means only that the order was taken |
| `--json` | Output for programs | People read tables |
| `status --all`, `--machines` | The other view | The cluster's size picks the one that fits a screen |
| `?local=true`, for a key's replicas | A look at a fallback's copy | Owners are what one compares |

These are for tests:

| Switch | Gains | Off because |
|---|---|---|
| `--patient` | Fewer writes whose outcome is unknown | Real clients give up |
| `--no-burst` | A shorter run of churn | The burst is its hardest part |
| `--unpinned` | More nodes than cores | Nodes that share cores disturb the timings |
| `--majority-only`, `--right-clocks` | One kind of fault fewer, to trace a finding | They weaken the check |
| `--whole-machine` | One wrong clock for a whole data center | It has a run of its own |
| `--tables-only` | The tables of earlier runs | It checks nothing |
