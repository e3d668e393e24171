---
topic: Carts and causality
summary: "in a split or a rejoin, `EXPIRE` waits in no line."
---

# A read vouches for a renewal, which then waits in no line

*2027-01-10. Status: current, from level 13. [A later entry](the-shops-hottest-cart.md) has newer figures.*

**Decision.** In a split or a rejoin, a plain `EXPIRE` still reads its key. If that shows a cart whose life it only lengthens, its home then works it out as it does when healthy, and it holds no key.
The read's word goes with the write: `crates/expiry/src/vouching.rs`.

## The problem

A shop sends `EXPIRE` after nearly every write. A home [gives that deadline by itself](seconding-renewals.md) only while no read could know more. So on a side that was cut off, and everywhere during a rejoin, each was an edit, and [took its turn](turns.md).
That made a busy cart's line four times as long, just as each turn got slower. At 800 operations a second for each node, the small side's write p99 was 2 to 5 s from the cut until after the heal.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| The edit takes no turn | Beside `EXPIRE NX`, or a transaction that shows the deadline and deletes, no order gives its replies. It also replaces only the deadlines that its read had, so a hot cart would keep dozens |
| The home goes by its own copy in a split too | In a rejoin a holder may have a shorter deadline that has passed, and the renewal would bring those lines back |
| One job for all of a node's connections | It would shorten every line. But each connection has its own writes, memory and close, and one client's close would fail the others' write |
| The home's renewal, with the read's word | It keeps the review of such a write, which runs it again as an edit if it has raced with anything that matters |

The renewal lists only the flags that both the home and the read had. A union could list two removals that have emptied the cart between them, although neither row shows that.
It needs no second owner, since the read has asked one.

## What each change gained

The machine had a load of 100 on 32 cores, and its host took up to 30% of those, so **these are counts**. Each is from one run of nine real nodes with the unpipelined shop.

| At 800 a node, a second | Before | With vouching |
|---|--:|--:|
| Renewals that held no key, in the cut, of about 1,900 | 1,177 | 1,712 |
| The same in the rejoin | 1,094 | 1,276 |
| Edits that were overtaken, in the cut | 394 | 240 |

**Records are decoded lazily.** Each check of a deadline or a step decoded every set of dots in it, although most need only its times. Before this, decoding deadlines was 2.0% of a healthy node's time, and 2.8% in a cut.
These are from the costs test, for all nodes together. They include finding a field's dots without making a row of them.

| In a cart with a deadline | Rows decoded | Allocations |
|---|---|---|
| A read | 2 to 0 | under 7.7 to 4.2 |
| An add | 24 to 2 | under 106 to 60 |
| A set | under 42 to 11 | under 282 to 248 |
| A removal | 45 to 15 | under 273 to 229 |

**Only a removal saves its amended step.** The adds and renewals that had shared its delta each saved that too, in a second round. In one run they were 200 of the 443 writes that were amended for a step.

**A job goes on after an `EXPIRE` that finds no key**, if it has a later plain `EXPIRE`. That one would replace the deadline anyway.

## Where the shop stands

**No rate that was tried keeps the limits through a cut.** These are single runs of `3e07784f` without LTO, with 100,000 carts, on a machine that was shared but calmer. They give the worst p99 in ms, without the cut's first window on the small side. No answer was wrong.

| Rate a node | Healthy: reads, writes | Large side, in the cut | Small side | Rejoin |
|---|---|---|---|---|
| 1,000, unpipelined | 42, 87 | 56, 115 | 12, 54 | 78, 124 |
| 1,500, unpipelined | 50, 157 | 93, 155 | 416, 2,621 | 115, 2,621 |
| 3,000, unpipelined | Seconds | Seconds | Seconds | Seconds |
| 1,000, pipelined | 147, 157 | 324, 334 | 139, 131 | 270, 283 |

The first and last rows are windows of 10 s, and the others of 2 s. At 1,500 only the hottest cart's node fell behind, 90% busy and with a flat profile. The others were 50 to 80% busy.

## What is left

In a cut a round takes about 35 ms, so a write of three rounds misses 100 ms. With round trips four times as long, at 600 a node, about 1% of writes took three:

| | Of all writes | A cure, on paper |
|---|--:|---|
| An edit whose step a replica amends | 0.6% | Answer first, and amend afterwards. But a crash in between could then make a cart expire late. Or skip it if the home had all that the edit had read |
| A renewal whose cart another data center has just emptied | 0.3% | Answer 0 from the review's outlines |

A pipeline's job for a hot key waits for the one before, so its replies take up to four rounds. Reading beside the last job's write would make that three.
An edit that is worked out from the home's copy, and checked beside its write, takes one round only if the check finds no news. On a hot key it always would, and those keys set a pipeline's p99.

The hottest cart's line is the larger limit. By the rates at which it fell behind, a turn on a busy node takes 10 to 25 ms: some four passes of its loop, and the witness's answer. At the main job's rate that cart has 500 edits a second in each data center, or 2 ms for each.
That needs one job for all of a node's connections.

## Wrong guesses

That a home can always renew what a read has shown. A cart that is begun in a split has no birth, and three in four of a story's renewals were edits after all. The counts above are from before that was mended.
