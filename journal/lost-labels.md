---
topic: Carts and causality
summary: "a damaged large cart was set aside until its missing fields were fetched."
---

# Setting a damaged large cart aside

*2027-01-04. Status: superseded by [the cart's size limit](cart-limit.md), which removed the form of cart that needed
it. The code was last at `0442714`, in `store/set_aside.rs` and `background/remnants.rs`.*

**Decision.** When a [salvage](disk-damage.md) found that a [large cart](large-carts.md) had lost a label (one field's
name and value), the node took the whole row out of its store, and kept it aside with the surviving labels. The row came
back once the lost labels had been fetched from other nodes. If they had not arrived after 30 s with the node caught up
and every member in reach, the row came back without those lines.

## The problem

A salvage simply forgot the dots whose labels were lost, just as it forgets an object's versions whose values are lost.
But a put to an object is one dot, whereas a write to a cart is many, and nothing in the row says which dots belong
together. So a salvaged row could hold one add out of three, or the removal of a line's old value without its new value.
The node showed that half of a write to readers, and gave it to replicas that had none of the write. Nine simulator runs
in 320,000 failed in this way, at `f12df13`.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Forget whole writes | Every run would have to record its write, so runs would no longer join, and a million adds would be a million runs. |
| Drop the row | Writes stay whole, and it takes three lines of code. But one lost label on each replica would lose a cart of a million fields, although every line is still readable somewhere. |
| Keep the row, and have the node decline to answer for that key | Reads, `HINCRBY`, repair and handoff would each need the rule, and the Merkle tree would say that nothing needs repair. |
| **Set the row aside** | Chosen. To all other code the row is simply missing, which catching up and repair already handle. Only the lost labels cross the network, and nothing readable is thrown away. |

## When no intact copy has the label

In that case every disk that held the write has been lost or damaged, so [P1](starting-design.md#2-the-promises) no
longer covers it. We chose to show the rest of the cart, including any half of a write. A shopper can see that a line is
missing and add it again, but she cannot rebuild a whole cart. During the wait she saw the cart without whatever only
the damaged copies had, which could be all of it. If several copies had been set aside, each came back and they merged,
so a line was lost only if all of them had lost it.

The 30 s were a judgement, not a proof. A hint that took longer than that to cross a very slow link could arrive after
half of its write had been shown, and would then complete it. A dead member kept the wait going until it was removed.
The node was not `settled` meanwhile, and the metric `carts_kept_in_part` counted the carts that came back incomplete.

## What the checker excused

[The history checker](history-checker.md) takes any part of a write as proof of the whole write. So the simulator told
it when a cart was *torn*: a copy had lost labels, and something that was once stored was on no intact copy. From 30 s
after the damage, that cart's quantities were allowed to be too low, or to show what a lost part had replaced. Its
owners still had to agree, nothing could be invented or counted twice, and the simulator's ledger still checked P1 for
every dot.

## Wrong guesses

- **That the failures needed damage to every replica.** In most of the nine runs, only one disk was damaged.
- **That the 30 s could start again whenever any member was unreachable.** Behind thin links the wait then never ended.
  We added the seconds up instead, and stopped the count only for a member that had been given up on.
