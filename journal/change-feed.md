---
topic: Clients and operators
summary: "every copy lists the names that change, and a page reads those carts."
---

# The change feed lists names, and reads the carts

*2027-01-08. Status: current.*

**Decision.** While there is a reader, each batch lists its carts' names beside its commit in the log of changed keys. A cursor is a place in every member's list.
A page asks up to 48 members what follows, and makes a strict read of each cart that they name.

## The problem

Abandoned-cart mail needed a scan of every key, which takes about ten hours at the target's size.

## Options

Only the chosen ones were built, and nothing was timed. With no reader, a merge pays one test of two flags, once a process is a minute old.

| Question | Chosen | Rejected |
|---|---|---|
| Where do names come from? | Entries of their own, in the commit's batch and with its name | The pulls' log alone. It has hashes, a deleted row has no name, a destroyed one no lines, and it is trimmed within seconds |
| When are they kept? | From the first reader, until none has come for three hours | Always: about 40 bytes for each change on every cluster, and deleted names on disk for hours longer |
| Whose lists? | Every member's | One data center's: a third of the cursor, but one node that is down stops its partitions, and a delete that reaches it by repair has no name |
| Whose contents? | A read's | The copy that was listed. An owner that catches up would give an old state last |
| How do nodes ask? | Asides, as the admin API does | The channel: new kinds of message for something that a later page asks again anyway |
| How does a joiner know of a reader that is away? | Nodes that know tell one member twice a second, and a new process holds its changes in memory until then | It asks at its start: a message with no reader |

## Why the last state comes last

A copy lists each of its changes, and a read follows each entry. The last entry that a reader meets for a cart was made no earlier than that of the copy which completed the last write's quorum.
If the read finds nothing, the entry says why. One that says only "written" is passed over, since that copy lists the end later. Otherwise an expired cart would first come as a delete.

A lost list costs nothing while another owner's is whole. So a gap is an error only once some partition has no such owner. One wrong clock or wiped disk therefore stops no reader.

## What was checked

One run made 16,100 random writes to 3,000 carts and let 804 more expire, through two cuts, a kill, a wiped disk and two joins. Its reader asked a random node for each page, and ended with every cart's last state.

The first build lost its word of the reader when all nodes restarted, so a later joiner kept no list. The time until which a list is wanted is now stored with it.

## What is left

- A leaver's list went with it, until [leavers got heirs](bugs/feed-lost-changes-with-nodes.md).
- An expiry's contents are one copy's, or the merge of those on one page. Copies that differ when the sweep destroys them can each lack a line.
- A reader that is far behind may get a cart once from each owner, if their clocks differ by more than a page.

## The attack

**A joiner's list passed for a whole one**, though it begins at the join. After a join and the loss of every older list, 20 of 41 readers of one partition each got 200 and not 410.
A newcomer now counts only while the older lists of its data center are whole, until the reader has caught up.

A cursor gave the last state of 1,039 carts through restarts, an old disk, a wiped data center and three leaves.
A page fails whole if one of its carts cannot be read. To pass over that cart, the cursor would have to carry its name.
