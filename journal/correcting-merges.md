---
topic: Clients and operators
summary: "a merge is saved on both sides of a split and only hides the guest's lines, so that the sweep can take back what it should not have moved."
---

# A merge is saved in a split, and corrected afterwards

*2027-01-08. Status: superseded, since [a merge takes nothing back](taking-nothing-back.md).*

**Decision.** A merge moves what it can see. It does not end the guest's dots, but saves a *move* beside them, which hides them and says where they went. If a write that the merge missed then ends
or lowers them, the guest's row shows that, and the sweep takes those units back from the shopper. But [an emptied guest gives nothing back](emptied-guests.md). The rules are in `causal/src/moves.rs`.

## The problem

A merge [read every owner](bugs/merge-of-a-guests-cart.md) of the guest's cart. On nine nodes, 16 of 60 logins were refused with one node dead, and all 60 with a data center dead. Yet no write may be refused
while W nodes are in reach. And it still [missed writes on fallbacks](bugs/merge-misses-or-blocks.md): a guest who changed 2 mugs to 1 beyond a cut ended with 3.

## Options

Only the first and the last were built.

| Option | Verdict |
|---|---|
| Read a majority, and refuse on the small side (`dcb841e6`) | 0 of 60 refused on the large side. The small side refuses all, and a removal on the third owner is missed for good |
| End the dots as before, and have replicas note each copy that has one dead and lacks the merge | No read changes. But an alias is dropped once its dots have ended, so each of two replicas takes the other's twin for removed, and the shopper loses both |
| A stage *moved* between live and superseded | It changes `covers`, outlines, tokens and the encoding. A lowering of moved units looks idle, and is buried |
| Have degraded removals leave a mark of their own | Every cart pays, hot ones too, and a degraded merge also misses removals that were not degraded |
| **Leave the dots live, and hide them** | Chosen. Twins, concurrent sets and lowerings keep their meaning, so the correction is a difference: what was brought, less what a graft would bring now |

With it, 20 of 20 logins on the small side were saved, and all 20 were right after the heal with no second merge.

Expiry already hides lines, keeps an index on disk of the rows that need work, and knows the time before which every saved write has reached its owners. A move uses all three. A row that needs
a correction is due at once, and any other when the horizon passes its last move, which is then closed. So there is no new kind of message, timer or queue, and a restart forgets nothing. A clock only decides
when a move is closed. One that closes too soon leaves the shopper a line, and never costs her one.

## Tidying up

*This section's round has been [replaced](emptied-guests.md).*

[The earlier proof](bugs/merge-misses-or-blocks.md#fix) said that a removal cannot follow its graft, because a shop may clear the guest's cart after the login with its old context. That holds only if the clearing
is itself out of reach of the merge, and we now count such a one as the guest's removal. Any other meets a replica that has the move before it is saved. That replica answers `Decline::Moved`, and the coordinator sends the
write again, saying whether its client had been answered by then. If not, the replica marks those units as the shopper's for good, in the same batch.

The replica cannot decide alone. The third copy of a removal that was saved before the merge may arrive after it, and looks the same (`a_merge_follows_a_removal_whose_third_copy_comes_after_it`). Nor can the first copy carry the answer, since
it is sent before the write is saved. A read before every removal would settle it, and cost each a round trip.

A clear also repeats the ends that its writer had read, and those are no tidying up. At first the replica guessed that a delta with any dot of the merge's came from such a writer. That was wrong, since a context can have
the merge's claims and still have the lines live. On nine healthy nodes it emptied these shoppers' carts:

| The clear's context | Guessing | Now |
|---|--:|--:|
| Was read while the merge ran | 12 of 12 | 0 |
| Was from before the merge, and came back from an add after it | 12 of 12 | 0 |
| Was from before the merge, and was sent together with clears from after it | 1 of 12 | 0 |

Now the coordinator names, in its second copy, the dots that its writers had seen dead.

At first, too, a clear counted as earlier than the merge once W disks had it. With two owners out, two nearby fallbacks can have it before the last owner declines. With one node of nine down and one paused, that
emptied the carts of 86 of 708 logins that cleared with an old context. Going by whether the client has been answered, it emptied 0 of 629.

A clear that is answered before any node with the merge is heard from still emptied the shopper's cart: 12 of 12 across a cut, and 12 of 12 with no fault
when both had `w=1` and went through data centers 28 ms apart. Its replicas see just what they see of a removal that the merge missed. Only wall clocks could tell the two apart, and we have not tried them.

## The model

`causal/tests/split_merges.rs` has three sides edit, merge, tidy up, correct, crash halfway and hear from each other at random, on real rows. A ledger that knows no dots gives each cart's quantity. It allows a range
where sets were merged one after another, or a line was tidied away. These were our wrong guesses, with the number of histories that passed before each showed:

| We believed | Histories | What happened |
|---|--:|---|
| A correction is a function of the row, so it can simply be repeated | 4,089 | Which unit a lowering takes depends on later adds. After a crash a second corrector chose another, and the shopper lost both. The choice is now saved first |
| Any merge may correct what it sees | 919 | One side took back the smaller of two sets, and the other the larger, which had been removed. Only a majority corrects now |
| A graft may drop the twins that it knows of | 54,698 | A correction elsewhere was counting on that twin. A degraded merge now drops only what a claim in its sight has brought. Applying that to all merges doubled a twin in `tests/merges.rs` |
| Any ended dot's image can be taken back | 42,881 | Its twin was the shopper's for good, and had been taken back as a duplicate. Units of a line now stand in for each other |
| With no split there is nothing to correct | 11 | A graft brings a 0 only if its line has nothing else, so a second merge had the first one's 0 taken back |

With the lowerings of disk format 4, about one history in some thousands ended one unit off. With tickets that carry their views one in 70,000 did, on a line that was lowered by more than it had, and that is fixed.

On six processes, 120 clients made 2,265 logins through three cuts and a crash, with removals on either side and tidying up. None was refused, 315 were degraded, the slowest took 1.8 s, and every cart was right in the end.

## Cost

Not measured, but counted. A merge makes the same reads and writes as before, and the last carries the guest's lines once more. The sweep later makes one read and one write to close it, and a correction is three writes.
Until then the guest's row has its lines and both carts' names.

## What remains

- **A replacement is not moved.** The row cannot tell the `set` that replaced a moved line from one that the next guest made. So it stays with the guest until the next merge.
- For the same reason, a resent `set` that is merged after its twin adds to it.
- Tidying up ends the dots, so two twins that were both tidied away can no longer be paired.
- A guest keeps at most 16 open moves. The next merge closes them.
- A merge that reaches no owner that has caught up is refused, as a read is. An old disk could give one shopper what another has long since merged.

Two nodes that corrected at once could take too much. That is now [given again](edits-after-a-merge.md#giving-again).
