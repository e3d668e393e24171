# A restored backup is a new cluster

*2027-01-04. Status: current.*

**Decision.** `cartwheel restore` marks a copy as belonging to a new cluster, named after the backup. The new cluster's
secrets are derived from the old secrets and that name, so its nodes cannot talk to production. `--same-cluster`
restores into the original cluster, as version 0.1 always did.

## The problem

In a restore drill, copies of the nodes were started at new addresses with new seeds. They contacted the production
members that their disks listed, took over those members' names, attracted their clients, and left a test write in
production. The runbook said to keep a drill out of production's reach, but nothing enforced it.

## Options

| Option | Verdict |
|---|---|
| Refuse to start a restored directory without a flag | Whoever runs the drill would just add the flag. |
| Generate a new cluster file at the first restore, and copy it to the other machines | Each machine is restored separately. One that is given the old file, as version 0.1's runbook says, must be safe too, and should work. |
| **Derive the new cluster from the backup's id** | Chosen. Every machine computes the same cluster with no coordination, whichever file it is given. |

## How it works

The mark is stored both in the data directory's identity file and in the name of its engine folder, so damage to one
file cannot turn a copy back into a production node. The node forgets every address that its disk lists, and finds the
others through its seeds. If a seed turns out to be a production node, the keys differ and the node is refused.

Two keys stay the same. [The hash key](keyed-hashes.md) must, because it decides where rows lie on disk. The key that
signs contexts could change, but then a real disaster would invalidate every shopper's context. An old context stays
exact, since every start takes new [actors](words.md#causality), and so neither cluster can issue the other's
dots.

## What it costs

Whoever holds a drill's cluster file can sign contexts that production accepts, though they cannot join production.

Two restores of one backup form the same cluster, unless `--as` gives them different names. They can meet only through a
shared seed or address.
