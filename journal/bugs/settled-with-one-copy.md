---
topic: Saved data is lost, or a node is stuck
summary: "owners now compare after a disk is lost, and after any start."
---

# The cluster was "Settled" while a saved write had one copy

*2027-01-05. Status: fixed.*

## How it showed

`a_machine_can_lose_its_disk_while_its_data_center_is_cut_off` failed in 9 of 64 runs on a busy machine. All eight nodes were settled, and yet a `strict` read found
an empty cart. One owner had it, and the other two got it seconds later. An operator who had taken "Settled" as leave to wipe that owner would have lost the write.

## Cause

A write in a cut was saved on one owner and on fallbacks, whose disks were then lost. Only hints showed that the other owners lacked it, so once the wiped nodes had
caught up, no node knew of anything left to do. Merkle repair found the difference in its next round, and status did not wait for that.

## Fix

When a node hears that a member has another disk, or has been removed, it makes a round of syncs from the other owners of its partitions (`protocol/src/background/settling.rs`).
It is not settled until that is done. It does not wait for an owner that is down, until that one is back. It syncs from one that cannot vote as from any other.

An older copy of a disk has the same number in the member list, and its node cannot tell that from a restart. So every start is treated alike. The node tells each member
that it has started (`background/announcement.rs`), and is not settled until all those in reach have answered. A member that hears is not settled until it has made such a round. It begins the
round when it has heard of no start for 2 s, so nodes that start together share one. A node that finds that it was put back to a snapshot does the same.

## Tests

- `owners_are_not_settled_until_they_have_a_write_whose_hints_were_wiped`
- `owners_are_not_settled_until_they_have_a_write_whose_hints_were_on_a_removed_node`, with the planted bug `lost-hints-go-unnoticed`
- `owners_are_not_settled_until_they_have_a_write_whose_hints_were_rolled_back`, with `a-start-begins-no-round`

The test that first showed it is unchanged, and passed 60 runs of 60 under the same load.

## Cost

Each lost disk, and each start, costs about one more round of repair in the whole cluster, under the pacer, and every node shows as catching up until its part is done. While an owner is up
with a failed disk, those that share partitions with it stay so. Those that share partitions with one that is down make their round again at each change of the
member list, until it is back or removed. A start also costs two small messages with each member, at 40 members a second, so a node of 600 is settled 15 s after its start at the soonest. It votes as soon as before.
Those two messages are new. No disk format has changed.

## Independent attack

The round at first treated owners that cannot vote in two ways, and both were wrong. It now syncs from them.

- **It passed over an owner that was moving in.** Such an owner takes writes, so it may have the only copy, and the cluster was settled once it had moved in. See
  `owners_are_not_settled_until_they_have_a_write_that_only_an_owner_that_was_moving_in_had`, with the planted bug `an-owner-that-is-moving-in-is-taken-to-have-nothing-new`.
- **It waited for an owner that had restarted while the third was down.** A healthy node then showed as catching up, and asked four times a second, for as long as
  that outage lasted. See `a_lost_disk_leaves_no_node_waiting_for_an_owner_that_cannot_vote`.

In a simulated cluster of nine, founding, a join and a leave began no round. Among 600 simulated nodes with no rows, of which one was down, the round after a removal was over within 3 s.
