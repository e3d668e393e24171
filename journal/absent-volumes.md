---
topic: Membership, catching up and repair
---

# Absent disks are records in the member list

*2027-01-09. Status: current. It replaces [the hour's wait](bugs/empty-volumes-destroy-a-renewal.md).*

**Decision.** A disk that its member has gone from opens an *absence*, which is a record in the member list. Any node closes it, for all, once the other members have handed over what they held, or the disk is back.
While W members have open absences, no expired cart is destroyed. Only `cartwheel volumes give-up` ends that without the disks.

## The problem

A renewal may be on W disks alone, and an unmounted disk looks like a lost one. Each node kept the disks that it had seen go in memory, for an hour. So a renewed cart was destroyed if they stayed away longer, or if every node restarted.

To wait without end is easy. The difficulty is that a false alarm, which had cost an hour, would now stop erasure until an operator came. With 600 nodes a disk is replaced every day, and some node is always down.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Store each node's own list | A node that was down for two days hears of two replacements at once, and takes them for one loss. One such node stops every sweep. It would happen most weeks |
| Compare the times at which two disks were last heard | A disk that one node cannot hear may be taking writes beyond a cut. Only a handover is evidence |
| Keep it on the member's new disk, and say it in pongs | A disk that comes back must know whether it is the awaited one, and that was written on the disk that it displaces |
| A mark in the member's own record | Only the member may change that, so no order could. And any change of it alters the digests of its partitions' owners |
| A record for every member, of the last disk on which it was whole | It doubles the list, and a cluster of 0.3.0 has no such records to start from |
| **A record for each absence, open or closed** | That an absence is harmless is a fact, so one node's evidence does for all. A node that was away learns the verdict together with the news. Storage, gossip and backups come with the list |

## The rule

An absence closes when at most W − 2 other members have yet to say that they have handed over all that they held as it opened. Each renewal on the disk was on W − 1 others, so it has reached its owners.
A member whose own absence is open cannot say that. So two disks whose outages overlap keep each other open, and a lone one closes after a round of pings: about a second with nine nodes, and a minute with 600.

A removal opens an absence too. Without that, a renewal was lost if one of its two nodes was removed and the other mounted late, which 0.3.0 also did. Removals alone are never waited for, since the operator has given those disks up.

The order gives up all awaited disks or none. If one is given up, its member's word counts again, and closes the other.

Until an upgrade is finished, 0.3.0 would ignore such records, and the lists would never agree. So each node then keeps its absences in memory and tells of them in pongs, as before but with no time limit. It lists them when the level rises.

## Wrong guesses

- That it is enough not to count a member whose absence is open. A node on an empty disk had not seen the other disk go, took that member's word, and closed its own absence as the upgrade was finished. A member's word is now kept with the incarnation that gave it.
- That a disk which is back may close its absence at once. One from before an old replacement has a list without the closing, and would take itself for the awaited disk. Now another member must first have the same list.

An absence now also [waits for the refill](bugs/empty-volumes-in-turn.md).

## Cost

Two nodes whose outages overlap, and that both come back on new disks, need the order. No store can tell that from two nodes that took a renewal in a cut. With W=1 every new disk needs it.
A replacement or a removal adds one record to the member list for good, and changes the list once more as it closes.

## Tests

`empty_volumes.rs` has the two former expected failures, nine days of replacements with a node always down, and the node that was away. `volumes.toml` plants a bug in each rule.
At the end of a simulated run the operator gives up what is still awaited after 70 s, which was the simulator's hour.
