---
topic: Carts and causality
summary: "a peer's cursor proves a revert, even across restarts."
---

# An edit that a revert has stranded is set aside, and saved again on proof

*2027-01-10. Status: current.*

**Decision.** A store or a read whose merge would lose both an edit and what it replaced puts the edit on disk, for ten minutes. It is saved under new dots if the member that numbered it has had proof, in the last two hours, that it was reverted to a memory snapshot while it had that actor.
A peer's cursor in the log of changed keys gives that proof even after restarts. This replaces [the mending of refused deltas](reverts-that-can-be-mended.md#a-refused-set-or-put).

## The problem

Two nodes are put back together, and save `set pen 5` under the dot of a mug that has been removed. The third owner has that dot dead and the old pen live. The merge has neither, so the line is empty.
The first merge anywhere also destroys the evidence, since a store buries the traces of an empty line. That may be on any owner, or in a read that mends both.

## How a revert is proved

The upper half of a commit's name is now the same for one life of the log.

| A peer's cursor is not in the log, and | Meaning |
|---|---|
| it is from the present life, or from one that this disk has beyond that place | A revert. No copy of a disk has two commits of one life at one place |
| it lies past the end of its life | An old disk, or a revert and a restart. The node tells all members the digests of that life's last changes, which the peer must have merged if it is an old disk. An edit from one of them that the peer lacks is proof |
| it is older than the log | Nothing |

The channel's findings count as proof too. A proof names the node's actors, of which its disk keeps the last 65,536, and the node takes new ones. [The proofs](proofs.md#a-stranded-edit) list what is left, and which of that is forced.

## Options

| Option | Why not |
|---|---|
| Save the edit again in every such merge | Checkouts, expiry and contexts that leave out spent dots all end a write and leave what it replaced. `a_deleted_version_stays_so_although_it_looks_stranded_beside_an_old_disk` then revives a version with no snapshot |
| Keep recent deltas at the home, and ask the owners on finding out | It costs every write, has a bound that an outage passes, and loses the race with the owners' pulls |
| Test only on the reverted node, as it catches up | The other owner often merges first: in the story, the home's own late delta gets there before any pull |
| Note in each row which deltas it has met | Sound with no proof, but each unused dot and each hint is an exception that the row must keep for good |
| Derive an edit's dot from what it replaces | No test would be needed. But each edited line costs a hole and two more runs for each issuer, in every cart |
| Take any unknown cursor for proof | Restored disks are common, and the first row then applies |

Only the chosen one was built. A healthy merge pays one binary search for each run of the incoming row. A put that replaces something has up to five more bytes.

## Wrong guesses

- **That two rows can show which version a put replaced.** The first build took any version that was dead here and live there. Writers with contexts of their own cross like that in healthy runs, so one harmless revert brought replaced versions back:
  in 1 of 1,500 random runs with reverts, and in a story of an independent attack. A put's label now has a hash of one dot that it replaced. No cart was set aside in 400 such runs.
- **That a restart makes a revert look like an old disk in every way.** The cursor does, but the peer's rows need not.

- **That any proof would do.** For two hours after any revert, a removal by name beside an old disk was undone, whoever had numbered the edit. An independent attack objected, and proofs now name actors.
  [One case remains](#a-removed-edit-can-come-back).

A cursor now has a node take new actors, so two older stories of collisions keep C's cursor from A. Their planted bugs are caught as before.
The planted bug `a-delta-is-stranded-by-another-field` went, since its story's two copies no longer meet. A unit test has the rule.

## A removed edit can come back

The reverted node numbered it before it found out. Its removal named it without what it replaced, and has reached a copy that never had it. That copy then meets one that has it, which may be the snapshot itself.
In the story a delete goes through an old disk, with a context that leaves out spent dots. By reading, an expiry that spares other lines and a merge of carts can do the same.

[No store can tell this from a stranded edit](proofs.md#a-removed-edit-that-looks-stranded): put the nodes back to just before the edit, send it again, and every disk has the same row. These were tried on paper:

| Option | Why not |
|---|---|
| Have every removal end what its target replaced | The edit that is sent again is then lost. And a context would have to keep the spent dots, since a row does not know which of them a line's set replaced |
| Send such removals as burials, which a copy keeps until the dot comes | A burial knows only the field, so it takes the edit that is sent again too |
| Give each such burial the hash of its edit | Exact, but a copy that stays behind grows with every removal, and a context with every line's hash |
| Name in the proof only what was numbered since the last cursor that the node recognised | It spares older edits, and is right unless there was a second revert. But a put has no time, a home that is no owner logs nothing, and a restart forgets the cursor. Each of those would lose a stranded edit, or fall back to today's rule |

The first looked like the cure, until the two histories were written side by side.

An independent check accepted the proof, and found a trigger that it did not cover. A node that its hypervisor tells of a revert numbers nothing more with its old actors, yet its proof named them, and revived the edit.
Such a node now keeps no list of its actors. To drop the list only at the sign would not do, since a peer's cursor proves the same revert again later, and would name the new ones.

## On real processes

Two nodes of three were put back together, memory and log, 0.9 s after their snapshots. They saved a set over HTTP and an `HSET` under the dots of removed lines, and were killed and started before the heal. Both lines were kept, as they were with no restart.
