# A cart that has lost labels is set aside until they are found

*2027-01-04. Status: superseded by [A cart has a size limit, and one form](cart-limit.md). The code was last at `0442714`.*

**When salvage finds that a [large cart](large-carts.md) has lost a label, the node takes the whole row out of its store, and keeps it aside with
the labels that survive. The row comes back once the lost labels have been pulled. If they have not come after 30 s with the node caught up and every member
in reach, it comes back without those lines.** The code is `store/set_aside.rs` and `background/remnants.rs`.

## The problem

Salvage forgot the dots whose labels were lost, as it forgets an object's versions whose values are. But a put is one dot, and a cart's write is many, with
nothing in the row to say which belong together. A salvaged row could hold one add of three, or the end of a line's old value without its new one. The node
showed that to readers, and gave it to replicas that had none of the write. Nine seeds of 320,000 failed so, at `f12df13`.

We first guessed that this took damage to every replica. In most of the nine, only one disk was damaged.

## Options

Only the last was built.

- *Forget whole writes.* Every run would have to record its write, and runs would no longer join: a million adds would be a million runs.
- *Drop the row.* Writes stay whole, and it is three lines of code. But one label lost on each replica loses a cart of a million fields, of which
  every line is still readable somewhere.
- *Keep the row, and have the node decline to answer for that key.* Reads, reports, syncs and handoffs would each need the rule, and the Merkle tree would
  say that nothing needs mending.
- **Set the row aside** (chosen). To everything else the row is simply lost, which catching up and repair already mend. Its surviving labels count as having
  arrived, so only the lost ones cross the network. Nothing readable is thrown away.

## When a label is on no whole copy

Every disk that held that write has then been lost or damaged, so P1 no longer covers it. We show the rest, half-writes included. A shopper can see that a line is
missing and add it again, but she cannot rebuild a cart. Until then she sees the cart without whatever only the damaged copies had, which may be all of it.
If several copies were set aside, each comes back and they merge, so a line is lost only if all of them lost it.

The 30 s are a judgement, not a proof. A hint that takes longer than that to cross a very slow link may arrive after half of its write has been shown, and then
completes it. They are added up, and only a member that has been given up on stops the count: at first any unreachable member began it again, and behind
thin links it never ended. A member that is dead keeps the wait going until it is removed. The node is not `settled` meanwhile, and `carts_kept_in_part` counts the carts
that came back short.

## What the checker excuses

The checker takes any part of a write as proof of the whole. The simulator now tells it of a *torn* cart: a copy lost labels, and the ledger sees that something
once stored is on no whole copy. From 30 s after the damage, that cart's quantities may be short, or show what a lost part had replaced. Its owners must still agree,
nothing may be invented or counted twice, and the ledger still holds every write to P1 dot by dot.
