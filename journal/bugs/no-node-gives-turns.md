---
topic: Wrong answers
summary: "the first owner elsewhere that has room gives them."
---

# No node gives turns beside a full disk, or in a data center with no partitions

*2027-01-09. Status: fixed, from level 13. Found by [the search of features](../searching-every-feature.md#what-it-found-on-the-newest-build).*

## Cause

Only a key's owner in a data center gives turns there, since it judges each edit by its own copy. An owner with a full disk merges nothing, so entries pass it over. A new data center has no owners until all its nodes have joined.
Each entry then saves its write elsewhere, and counts a lost turn.

The search had also seen wrong answers in a new data center that the metric missed. Those may have been [another bug](adds-in-a-move-get-other-sums.md). With that fixed, 1,200 races in the simulator
had none. Each that went wrong had begun before the data center got its partitions, and was counted.

## Fix

A data center's keeper is its first owner that has room, or else the first such owner elsewhere, in the ring's order. A change of that is a succession like a change of the ring, with [the same handover](two-keepers-in-a-move.md).
A keeper tells the data centers apart, so it can hand one's turns over and go on giving its own.

Nodes learn of a full disk from its state, which was announced within 100 ms and then to one more member every half second. It now goes ahead of the node's next reply, and to 40 members a second.
A home or an entry that disagrees about the keeper asks the disks in question for their states. A keeper whose disk fills turns back all that wait there, since its copy lacks the last turn's delta.

## Options

| Option | Outcome |
|---|---|
| The full owner keeps giving turns, with recent deltas in memory | On paper. It needs no handover, but numbering, reports and sifts all read the stored copy, and a new data center has no such node |
| A flag in the member's record, so that rings settle it | On paper. A full disk cannot store its own new record |
| The entry alone chooses, and any owner takes its word | On paper. Once the disk has room again, entries that have not heard go on taking turns elsewhere |
| Entry and home each work it out from states | Built |

## Wrong guesses

- That a full node should be passed over only while it answers. Stopping it to mend its disk would then move the turns back to a dead node, which nobody hands over to. It stays passed over.
  An entry that cannot hear it forgets that only when a keeper turns it back, or it would wait 0.7 s at every write.
- That a write which is with the keeper would stay there. A full node counts as silent for writes, so one in flight went on to another home, and lost its turn. That was once in 1,200 commands.

## Cost

An edit that meets another holds its key for two round trips, and those now cross a link. On the simulator's regional links, 33 edits a second of one key kept up, and 100 did not. Before, they were answered at once, and wrongly. Adds hold no key, and kept up at 100.

If the full node dies within 30 s of filling, and before an entry has had its handover, that entry's writes lose their turns until the 30 s are over, as beside any dead keeper.

## What is left

A check by another model ran four clients on one key through real nodes. With a disk that stayed full, no turn was lost. The metric counted all of these:

- A volume that filled at once failed a commit, so its node was without a disk for a second. In four tries of five, 1 to 11 replies were duplicates.
- While the keeper's own data center was cut off, turns were lost, although a third had room. Entries would have to agree on who is silent.
- As room returned, one try of six had two duplicates. Thirteen more tries had none. A wider search in the simulator then found two causes of lost turns there, in 1 race of 300, and none in 5,000 with both mended:
  - The owner that came back was sent an add after repair had brought it a later `DEL`. The home sifted no removal out of a report, so `HINCRBY` by 1 answered 0. It now does, if that removal has taken the add's own units.
  - Each change of keepers has an edit worked out twice more, which used up its three holds. It gets four more after such a change.

Neither of the first two breaks the promise, which is for a prompt owner. One that cannot write counts as out of reach, and the turns of its stand-in are a courtesy.

## Tests

`turns/no_keeper.rs` has the stories, of which three have planted bugs. [The search of features](../../testing/features/README.md) ran once on each build with full disks, on a busy machine.
Release 0.3.0 had 31 stories in which commands lost their turns, of 4,188, and this build had none, of 2,832. With data centers coming and going it found nothing in 6,558.
