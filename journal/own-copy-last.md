---
topic: Membership, catching up and repair
summary: "a reverted node has nothing to undo, which closed three ways to lose a write."
---

# The coordinator stores its own copy last

*2027-01-05. Status: superseded by [dots at the home](dots-at-the-home.md#the-defence-that-went). It replaced the undoing of writes that [incarnations](incarnations.md#reverts) describes.*

**Decision.** A coordinator does not put a write on its own disk until it has sent the write to another node, and that node has answered it.
A node that finds that it has been put back to a snapshot then has nothing to undo, and the code that undid writes is gone. It was last at `e889645`.

## The problem

A machine that is put back to a memory snapshot, clocks and all, issues the same [dots](words.md#causality) a second time. Its peers
refuse those writes, and their first message tells it what has happened. But its own disk had already taken them. When two different writes have
one dot, a merge ends both, so the saved write from before the revert would have been lost.

So the node used to take its unanswered writes back out of its own rows. It could not restore a row, because other writes might have come since.
It could only make dots *unseen*, and rely on catching up to bring back what its peers knew. That caused two of the losses that random search
ever found, and left three ways to lose data:

| | How we knew |
|---|---|
| The write had replaced a value that only this node held. Unseen, the value was gone | By reading; now a story |
| The write had ended the same dots as a confirmed one, so the node dropped its copy of that too | Seed 303457, of a million |
| The write had already been refused, because the node was cut off, so it was never undone | By reading; now a story |

Each fix so far had narrowed *when* the node undoes writes. This was the third bug of the kind, so we looked for a design with no undoing.

## Options

| Option | Verdict |
|---|---|
| Keep each row's earlier state, and restore it | Writes from other nodes arrive in between, so this needs a log to replay. It is more code, for a fault that few clusters will ever see |
| Give the write new dots, and let it stand | If a peer that had missed the revert took the first dots, the write counts twice |
| Store the own copy after another node's *acknowledgement* | Two slow disks would be waited for one after the other |
| Store it after any message from a node that was sent the write | Built first, and wrong. A message that was on its way at the snapshot shows no revert, so the dot reached the disk and ended a saved write |
| **Store it when such a node has answered anything that was sent since the write began** | Chosen. Every message says what its sender has heard, and a pong needs no disk |

A write at `w=1` is stored at once, since it must succeed on a node that is alone. It was never undone before either.

## What it costs

At R=2 and W=2 the first message is usually the nearest owner's acknowledgement, so a write takes one fsync longer than it did. With
[leases](leases.md) a write waits for the farthest owner anyway, and the own fsync is hidden behind that. We chose not to wake a write earlier
just to look for other messages, because that would cost processor time on every write.

A write that a lone node refuses no longer appears later from that node's disk. Its refusal now says that no node confirmed it, where it used to say one.

## What went

The step of the gate that discarded writes, the footprints of writes under way, `Row::disowning`, two ways to delete idempotency records, and one
of the five findings about a pause. Large writes already held back the own copy, for another reason, and the two rules became one. The simulator's
ledger had an excuse for the disk of a reverted node, and now judges that disk like any other.

## What remains

A reverted node that is cut off from every peer which had heard from it, and can still reach others, has its writes accepted by those. No node can
know that the dots are not new. [The promises](../docs/guarantees.md) list that under what cannot be detected.
