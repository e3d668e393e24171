---
topic: Clients and operators
summary: "a clear leaves shadows in the row, so a shop's tidying up never costs the shopper a line."
---

# An emptied guest gives nothing back

*2027-01-08. Status: superseded, since [a merge takes nothing back](taking-nothing-back.md). Removals of single lines after a merge are now [spared](edits-after-a-merge.md).*

**Decision.** Once a guest's cart has been emptied by writes that its merge did not know of, the shopper keeps every line of that merge which has ended in the guest's row. A clear, a `DEL`, the removal of the last line and an expiry
all empty it. The row alone decides, so the order in which copies meet does not matter, and a replica does nothing but merge. The rule is `Moves::was_emptied` in `causal/src/moves.rs`.

## The problem

A merge [is corrected](correcting-merges.md) for what the guest removed out of its sight. But shops clear the guest's cart after a login, and that ends the same dots. It emptied 12 of 12 shoppers' carts across a cut, and 12 of 12
with `w=1` and no fault. So did an edit of a guest that had expired beyond a cut.

No node can tell that clear from a checkout that came first. The design had promised to take back whatever the guest had removed. We depart from it, because a lost line is worse than an extra one, which the shopper sees and can remove.

## Options

| Option | Outcome |
|---|---|
| A replica that has the merge declines the clear, and its coordinator says whether the client has been answered | [Built first](correcting-merges.md#tidying-up). It needs a second round, and fails whenever no such replica is heard in time. Deleted |
| Take nothing back if every moved line is dead | Free, but alone it loses lines: the merge may have moved a pen that the clear never saw. Kept as the second sign of an emptying, for removals of one line each that all have one old context |
| Go by the times of emptyings, which expiry keeps, or count emptyings | Not built. With one number, an emptying that the merge knew of can hide a concurrent one. The times also let a clock decide what is kept |
| A removal supersedes, and only an emptying kills | Not built. Lowerings and expiry kill dots too, so a lane could alternate between the two states without bound |
| A live record of each emptying, which the sweep ends | Not built. Every `DEL` would cost a later read and write |
| **An emptying also ends the shadows of its dots** | Chosen. A move notes the shadows that it knew, and any further one means an emptying |

## Wrong guesses

- **That a shadow could be an ordinary run.** It cost 12 bytes for each actor, and a deleted cart left 48 to 51 bytes where we promise 40. It is now encoded by the place of its lane's last run, in one or two bytes.
- **That each lane could have its own.** A cleared cart that had had 500 lines left 355 bytes, against a limit of 200. An actor's lanes now share three.
- **That only the dots which the clear saw need to stay.** A shop may send one `HDEL` for each line, of which only the last empties the cart. And a clear may see only the twin of a moved add. So the whole merge stays.
- **That only moves take lines back.** A retry that settles a claim does too, and the merge may have been answered, with its last write out of reach. It now heeds shadows as well.

A later write repeats a clear's ends as a burial, and may overtake the clear. Its burial has the shadows too, so those count.

## Cost

The shopper keeps lines that the old rule took back, if out of the merge's sight the guest:

- checked out, or removed the last line;
- removed or replaced a line, and the cart was then emptied too, even by the next guest. A clear of a cart that shows nothing is no emptying, so the usual `DEL` after a login stops no correction;
- removed or replaced a line in a cart that has just expired, or that was once emptied with three or more busy lines from one issuer.

In the other direction, a removal or `set` of some lines now reaches the shopper whenever its context is from before the merge. The deleted round spared her that if it came afterwards and met the merge in time.
So a shop that empties the cart line by line, with such a context, can lose her those lines that a sweep finds removed before the last one is. The sweep therefore leaves a merge alone for its first 3 s. No wait could cover every such shop, since its first removal is just what a guest's is.

Every emptied cart keeps up to three more runs for each actor. We did not measure the processor time of that.

## Tests

`causal/tests/split_merges.rs` has three sides clear, remove, merge and correct at random. Its ledger says which lines must stay, and allows no slack for a guest who is never emptied.
After 141,152 histories it found one hole, [since fixed](bugs/trace-passes-for-a-line.md). A context names a field even if all in it is superseded, as the replaced twin of a merged line is. The removal of the last line is then not known for an emptying.

With that hole closed, the ledger no longer excuses removals beside a retried add, or lanes that share a shadow, and no property has a fixed seed. A further one checks lowerings beside emptyings. Each passed 60,000 histories.
