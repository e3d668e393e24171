---
topic: The network
summary: "an upgrade rolls and can go back until it is finished, and the finish spreads with every message."
---

# An upgrade rolls at the old level, and its finish spreads with every message

*2027-01-08. Status: current.*

**Decision.** A *level* is a wire version together with a disk format. A build has its own and the one before, and uses the older until `cartwheel upgrade finish`.
A node keeps its level as the format in its identity file, and puts it in front of each message. A node that gets a message of a later level relabels its disk before it takes the message.

## The problem

Every release so far needed a full stop. With two of three nodes upgraded, every read failed. A new build also relabelled a directory as it opened it, so the only way back was a backup.
[The earlier rule](mixed-versions.md) allowed only new kinds of message, and said nothing of disks. No release met it.

What must hold is that a build which opens a directory can read all that is in it. Rows travel, so that is not a matter for one node: a node that has missed the finish must not store a peer's new rows under its old label.

## Options

None but the last was built, so these are arguments and not measurements.

| Where the level lives | Why not |
|---|---|
| In the cluster file | 600 copies must be edited, and a node with an old copy takes new rows |
| In the member list | Rows can overtake gossip. The list is also inside the engine, which an old build opens before it could refuse |
| In the handshake alone, with links only between equal levels | Sound, but a finish resets every link at once: 180,000 handshakes at 600 nodes |
| An order in two phases | A member that is down or cut off misses both. It would still need one of the others |
| **In front of each message** | Chosen. It costs one byte and one comparison for each of the channel's packets |

So one node that obeys is enough. The order to all only makes it quicker. A finish that is cut short either has changed nothing, or completes by itself when that node is next heard.
A node on an empty or old disk begins at the old level, and rises with the first message that it gets.

The check before a finish is not what makes it safe. A node could be put back between the check and the order. The handshake then shuts it out, as if it were down, and its log names both versions.
That is why `--without` can be offered, which a cluster needs if one of its nodes is always down. The check also wants all to know the same members: a node on an empty disk knows only itself, and would otherwise finish for everybody.

The relabelling waits for two syncs on the node's own thread, once for each release. To do it elsewhere, the node would have to drop or keep every message meanwhile, and a frame that a working stream loses is slow to be sent again.
A node that cannot relabel [goes on without its disk](bugs/unlabelled-disk-deafens-its-node.md) until it can.

A new cluster begins at the newest level, or it would have the bugs that this cures. A wrong guess would finish somebody's upgrade, so a node rises only as it founds a cluster in which no member has ever held its name, and has no note of an earlier founding.
Without that last rule, the wiped only seed of a cluster with one copy finished its upgrade, as independent testing by a model showed. It still can if the note is missing.

## Testing with one build

A second build would add its whole compile to CI, and the release before this one cannot share a cluster with it anyway. So `--pretend-next-release` has this build claim level 12 and format 7 as well.
Its messages and label after a finish are then really ones that the plain build refuses. This tests all that 0.2.0 must do as the old build, and the finish itself. It cannot show that a real level 12 keeps to the old forms: `scripts/upgrade` runs the same tests with a real old binary.

The recorder's mode `upgrade` does the same among kills, cuts and lost disks. In its one run (seed 1, nine nodes and the shoppers on two cores, load average 47 to 68), 52,761 writes were saved, and none was lost, doubled or revived.
The finish was refused once, just after a node had been wiped. It was obeyed while a data center was down, and all nine had the level 5 s later. The run still failed: 4 writes took 2.4 to 2.9 s. Each began as several faults struck, and none during a roll or the finish.

## Left for later releases

A directory that is two levels behind is relabelled as it is opened, as formats 4 and 5 are now. Its node would then raise its peers, so the runbook says to skip no release.
