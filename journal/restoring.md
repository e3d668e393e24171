---
topic: Membership, catching up and repair
summary: "a restore makes a new cluster, after a drill took over production's node names."
---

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

## New nodes with the old file

*2027-01-09.* A machine with no copy has only the old file. It took writes while no restored seed was up, and [kept them until an operator restarted it](bugs/machine-passes-over-a-restore.md#writes-that-were-taken-before-any-seed-was-up).

A restore now leaves a note that the new cluster takes the old one's place, unless it is given `--drill`. A node that has been in no cluster for five seconds asks its seeds, and one with the note tells it the name.
The node writes the note itself, starts again in the same process, relabels its directory and hands its writes over. The note comes first, so a crash in the relabelling is finished at the next start.

| Option | Verdict |
|---|---|
| Answer in the handshake | The two have no secret in common, and a node that was given the new file has lost the old one |
| Answer anybody | A peer port must stay silent to strangers, and a forged name would take a node out of its cluster |
| Tell only nodes whose names the backup does not list | The usual case is a listed member that made no copy |
| Make a drill the default | A real restore is done in a hurry, and its mistake strands writes. A drill's mistake also needs a wiped node of production that has the drill's address as a seed, and reaches no other |
| **One question on the peer port, proved with the hash key** | Both clusters have that key. The answer is proved with the new secret, which only a holder of the old one can check |

Directories that an earlier release restored have no note, and stay silent. A node whose disk has been in a cluster never asks.
