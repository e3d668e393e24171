---
topic: Carts and causality
summary: "a degraded write says what a deadline may have missed."
---

# A degraded write says what a deadline may have missed

*2027-01-09. Status: current. [Steps and sequences](traces-of-removals.md) now keep most of the deadlines that it drops.*

**Decision.** A degraded write flags the dots that it ends or moves, and the deadline that it gives. A write that kills a deadline saves a drop on it. A deadline that does not list such a sign takes no line that it is unsure of.
From level 12 this replaces [footings](missed-deadlines.md). The rules are in `crates/expiry/src/signs.rs` and `footing.rs`.

## The problem

A deadline takes a later add only if the cart was never empty in between. The add's home guesses that, and stores it as a birth. In a split the guess can be wrong, so [adds were lost](bugs/add-expires-with-an-emptied-cart.md).
Footings guessed again, from silence, and so [also fired when a node was merely down](bugs/deadline-lost-with-a-node-down.md). But a majority's guess is wrong only about a write that it missed, and that write knows that it was degraded.

## Options

Each cell counts histories of 1,000 that lose an add, and that keep a line too long. They come from one run of a throw-away Python model against one Redis, and not from the product.

| | Footings | Signs | The time of every removal |
|---|---|---|---|
| One owner down, clocks 8 ms apart | 0, 1 | 0, 0 | 0, 0 |
| One clock that jumps | 1, 118 | 0, 114 | 1, 280 |
| Overlaps and crashes | 0, 3 | 0, 5 | 0, 0 |
| A split | 13, 112 | 0, 203 | 1, 88 |
| A split and a wrong clock | 15, 152 | 0, 237 | 6, 204 |

Times are late less often, but let clocks decide what is lost. Only signs lose nothing.

## What it costs

- A degraded removal, edit or deadline takes one more round among the nodes in reach. Plain adds take none. Nor, [mostly](bugs/edits-saved-twice-in-a-cut.md), does an edit of a cart with no deadline.
- Each kind of sign is one more run for each lane, of about three bytes, for good.
- After a split [a line can stay until the next deadline is given](../docs/known-issues.md#a-cart-from-which-both-sides-of-a-split-removed-lines-can-lose-its-deadline). One story that passed now fails, and is a known issue: the small side adds a pen and then removes the only older line.
  The merged row does not say which of the two came first, and in the other order the pen must stay.
- A read saves a lapse for every hidden line that none names yet.
- Release 0.2.0 takes a sign for a shadow, and then keeps lines that a merge should take back. So none is saved, and footings stay, until the upgrade is finished.

## Wrong guesses

A deadline from a degraded read first flagged itself, so any old drop that its read lacked made it void. Two of 400 random histories then kept lines that it had seen, although most owners had saved it. It now takes those.
So it also takes them if a cut-off side later renews the cart and clears it without seeing them or this deadline. A drop has no time, which would tell the two apart, for that would not fit in a deleted key's 40 bytes.
[An addendum](bugs/degraded-read-spares-a-void-deadline.md) has since replaced that exception.

A first version had a renewal read whenever a replica showed a birth that it was not for. One renewal of a new hot cart's thousand then needed a read. It is enough that some deadline of the same spell is for that birth.
