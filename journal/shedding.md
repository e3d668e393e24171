---
topic: Carts and causality
summary: "forgetting old tombstones can lose or revive a write, so rows keep them."
---

# Why a row never forgets its old actors

*2027-01-04. Status: current.*

**Decision.** We do not remove old dead dots from rows. Every scheme that we modelled can either lose a saved write or
revive a deleted one, when a disk returns after a long absence. The price is that a row grows slowly with the restarts
of the nodes that write to it.

## The problem

A row keeps a run for every [lane](words.md#causality) of every actor that ever wrote to it. So it grows with
restarts and membership changes, and a deleted key never shrinks to nothing. [The simulator's
results](results/simulation.md) show the growth over a simulated year.

[The starting design](starting-design.md#4-the-starting-design) sketched a cure, which it called *shedding*. Each actor
carries an epoch number. Once every member vouches that nothing older than epoch H is undelivered, a row drops its older
dead dots and keeps just the number H. From then on, a dot that is older than H and not live in the row counts as dead.

## The model

For any one old dot, shedding is a single step, in which a replica that has never seen the dot begins to treat it as
dead. That loses a write if some other node still holds the dot as a saved, undelivered write.
`testing/sim/tests/shedding.rs` searches for such a case in every schedule of three owners, a fallback with a late hint,
and disks that are swapped for old or empty ones. We added guards one at a time.

| An owner may shed when | The shortest schedule that loses a write |
|---|---|
| Every member has vouched that it holds no hint (the original sketch) | One lost message: an owner missed the write, and no hint was made for it. |
| ... and the owner has since compared its data with every other owner | One old disk: the owner compares with B, is rolled back, and then compares with C. |
| ... and has done so since it last started | Two lost disks: the write moves from B to C between the owner's comparisons with C and with B. |
| ... and each of those owners had itself caught up | None with up to four lost disks (167,063 states). But both of the write's disks may be *absent* while the members vouch, as when a node starts without its volume, and one of them may come back later. |

## Why we left it out

No guard can close that last case. When the disk returns, its dot is older than H and unknown to every other node.
Either the dot was deleted long ago, or it was never delivered, and the record that would tell us which is exactly what
was shed. Treating it as dead may lose a saved write ([P1](starting-design.md#2-the-promises)). Treating it as live may
revive a deleted one (P4). A removed node that returns with a write that only it holds is the same case. Without
shedding, Cartwheel gets both right.

One could argue that a disk which was away for a whole epoch did not "survive", and accept the loss. But that would
change the promise, which is not something to do quietly.

Since we did not build shedding, we do not know its cost. It would need three cluster-wide barriers in each epoch: no
write or retry under way, no hint left, and every partition compared. Any dead node would stall all three. And a page of
an object could not carry the number H.

## Wrong guess

**That old disks alone made shedding impossible.** They do not. The fourth guard handled every schedule with old disks
that we searched.
