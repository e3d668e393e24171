---
topic: Clients and operators
summary: "a replica that has the move turns the edit back, and its entry spares the shopper's units. With the proof of what a split hides."
---

# An edit that meets a merge takes nothing from the shopper

*2027-01-08. Status: superseded, since [a merge takes nothing back](taking-nothing-back.md).*

**Decision.** A replica that has an open move does not store an edit which ends moved dots with its client's own context. It names the shopper's dots instead. The entry adds those to the delta, as hers for good, and saves it again.
If the write has been answered already, nothing is added, and repair brings it to that replica. A correction also gives new units for any that corrections have taken too much. The rules are in `causal/src/moves.rs` and `moves/shortfall.rs`.

## The problem

A removal that a merge missed and a shop's tidying up after the login end the same dots. [Only an emptying was spared](emptied-guests.md). So with no fault, removing one line with a context from before the login took it from the shopper,
and removing a line that was below zero gave her a unit. The check of the promises met both on real processes.

## Options

| Option | Verdict |
|---|---|
| Each replica that has the move spares whatever it is sent | Built, on the branch `honest-merges`. A session outlasts a cut, so the third copy of an earlier removal arrives at the heal, and looks new. Dating frames on the channel still failed 3 runs of 20 on real processes |
| The home spares it | The same fault, where the entry has left a home beyond a cut for another |
| Replicas store it and report the move, and the entry spares it in a second round | The row is due for correction between the rounds, so a sweep races the second, and wins if the entry crashes |
| Read before each edit that brings a context | A round trip between data centers for a quarter of all writes, and seconds as a cut begins |
| Compare the clocks of the removal and the merge | It would also cover splits. But a clock would decide what is kept, and every removal would leave a time |
| **Replicas turn it back, and the entry spares it** | Chosen. Only the entry knows that its client is still waiting, so no clock or age is needed |

We had [built much the same](correcting-merges.md#tidying-up) once, and deleted it because it could not protect a clear beyond a cut. The wrong guess was that one rule had to replace the other. Shadows cover emptyings anywhere, and this covers any edit in reach.

## Why it is right

- **No removal that came first is spared.** The entry amends only a write that it has not answered, after some replica has the move. So that write did not end before the merge began.
- **Every later one in reach is.** If neither was degraded and each is on a majority, one of the edit's replicas had the move first, and confirms only the amended delta.

A home that lacks the move stores the first delta, and may get the move before the second. The sweep's wait of 3 s after a merge covers that. A home that has lacked the move for longer leaves a round trip in which a sweep could take the line back.
So could an entry's crash at that moment, though its client then has no answer.

The model corrected one guess, after 4,919 histories: that a clear can be treated like any edit. It repeats every removal that it has seen, and so spared one that the merge had missed. Clears are now left to their shadows.

## Giving again

Two correctors that do not know of each other can take different units, and a merge can bring only a set that has just been taken back. Ballots for corrections would be a second Paxos.
So a correction gives new units for what a line lacks, up to what was taken back from it, and records them as a further move. Text and details cannot be given again.

The old test of two corrections at once failed for the wrong reason. Its removal emptied the guest's cart, so the shopper had too much and not too little. It now has a second line.

## Cost

Counted, and not timed. Each delta has one more byte, and a replica looks at the last field of its row for each edit with a context. Only an edit of moved lines goes round twice.

## What no store can tell

Assume that a write is saved with any W nodes in reach, and that no wall clock decides what is kept. A guest has a hat and a mug on every node. The network splits into sides X and Y, each with W nodes.

- In run 1 the guest removes the hat through Y, and then logs in through X.
- In run 2 the login through X comes first, and the shop then removes the hat through Y, with the same context.

Each side must answer alone. It gets the same request in both runs, and nothing from the other side. Only the times differ, and by skewing Y's clocks even their readings can be made the same.
So every node is in the same state at both heals, and the runs end alike. Run 1 asks that the shopper has no hat, and run 2 that she has one. Any store fails one of them.

The same holds with a clear in place of the removal, and for a write with `w=1` whose messages are merely slow. So a store can only choose, for each kind of request, which run to fail.
We fail run 2 for a removal that leaves other lines, since that is nearly always the guest's own. We fail run 1 for an emptying, since shops do that after every login, and a lost cart is worse than an extra one.

This does not excuse the other ways to get too much, which more metadata could avoid.

An independent check found the proof sound, since no write can name the merge that it follows. It does not excuse the sweep's race above, where the merge is in reach.
On real processes, none of 72 edits lost a line just after a heal, a restart or a pause of their home.
