---
topic: Saved data is lost, or a node is stuck
summary: "a flush with no commit cleared the flag of a salvage."
---

# A restart hid the holes that a salvage had left

*2027-01-05. Status: fixed.*

## How it showed

A node salvaged its disk, and was restarted while it was still going through the rows that survived. It then never fetched the rows that it had
lost, and showed those carts as empty, in reads that were not degraded.

## Cause

Until the node's first commit, only a flag in the tables says that the Merkle trees on the disk count rows which are gone. Every flush cleared it, since
a flush was taken to follow a commit. Erasing flushes with no commit.

## Fix

A flush stores the flag as it stands. Only a commit clears it.

## Tests

`erasing_keeps_the_mark_of_a_salvage`, in the storage crate.

## Cost

None.

## Independent attack

We reran the case on real processes, and read every path that writes the flag: a flush before the first commit, a backup, and an audit that fails halfway. Nothing was found.
