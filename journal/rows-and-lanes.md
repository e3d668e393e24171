# Rows as runs, and lanes instead of blocks

> What this says about `set` and lowering was superseded on 2027-01-04 by [assignments.md](assignments.md).

## One list, not two sets

The starting design keeps a row as two sets of ranges, *live* and *seen*, and merges by "what both hold live, and what one
holds and the other has not seen". Written per dot, that is only `max` over unseen < live < dead. So a row here is one
sorted list of runs, each dead or live for an item, and a merge is one pass over two lists. Every state has one encoding,
and the decoder rejects any other, so stored bytes can be hashed, sent and sealed as a context without being re-encoded.
`crates/causal/tests/model.rs` checks it against a map from each dot to its state.

## Keeping a hot cart small

**Problem.** With one counter per actor, adds to twenty items interleave and each leaves a run: 4.8 million after twenty
minutes, in the design's model.

Options, of which only the last was built:

- **A counter per item.** Adds always extend one run, but each item ever removed leaves a dead run for good. That fails on
  a cart whose items are always new.
- **Blocks** (the starting design): a busy line is given a block of counters. The issuer must remember its open blocks, and
  close each by burying its remainder. That is a write nobody asked for, and a crash before it leaves a gap for good.
- **Lanes.** An actor has 4,096 counters. Quiet lines share lane 0; a line with two runs already moves to a lane of its own;
  a lane whose last dot is dead is free again. A lane is a block with no end, so nothing is ever closed, and which lane to
  use can be read from the row, so the issuer remembers nothing.

Largest row in each quarter of 200,000 writes through three actors (`crates/causal/tests/carts.rs`):

| Cart | Bytes | Runs |
|---|---|---|
| 20 items, one write in ten lowers | 833, 833, 833, 833 | 164 |
| 20 items at a time, always new | 776, 775, 785, 789 | 172 to 177 |

Of those bytes, 340 are the items' names.

**Cost.** A cleared cart keeps one dead run for each lane that was ever busy, about 3 bytes each, where blocks that were
all closed would have merged into one.

**What we missed: lanes ratchet.** At 600 nodes one network hiccup queued the hottest cart's writes, hundreds of short-lived lines were
live at once, and each opened a lane. The cart stayed at 2.5 KB for good. That no longer fits a datagram, so its home slowed, queued more,
and opened more, up to 12 KB. Now only an actor's first 32 lanes come after two runs; further ones need ten.

| | Before | After |
|---|---|---|
| 500 passing lines of five adds each, then cleared | 1,295 bytes | 107 bytes |
| 20 items, either way | as above | the same |
| 200 lines that are only ever added to, through three actors | 9,738 bytes, flat | 21,273 bytes, flat |

The last is the price. We paid it because lines in real carts are removed, which clears their early runs, and lanes never are.

**2027-01-04: a `set` no longer clears them.** It now [supersedes](assignments.md), so a line's early runs in lane 0 last until it is removed, and so
does its hold on a lane. The short hot-cart scenario began to miss its 4,096 bytes in about half of its runs. Most of that row was lane 0, where
each line had left ten runs for each actor, because the first 32 lanes were taken.

| Runs before a lane | Easy lanes | Runs after those | Largest context in each run, bytes |
|--:|--:|--:|---|
| 2 | 32 | 10 | 3,715; 3,940; 3,984; 4,116; 4,139 |
| 2 | 64 | 10 | 3,255; 3,480 |
| 1 | 32 | 10 | 3,143; 3,323; 3,699; 3,835 |
| 1 | 32 | 4 | 2,743, but passing lines ratchet again |
| 1 | 48 | 6 | 2,834; 2,952; 3,050; 3,288 |
| **1** | **56** | **10** | **2,592; 2,943; 2,960; 2,972** |

The four steady carts of `tests/carts.rs` shrink too, by 3 to 34%. The price is that the 500 passing lines now leave 178 bytes, not 106.

## Actors are per partition

The design has the issuer remember its counters after handing a row over, and take a new actor when that table is full.
A leaving node would fill any table. Here an actor belongs to one partition, and is given up as soon as a row that mentions
it is released, so there is no such table, and only that partition's rows pay.

## Old actors are not shed

A row gains about a dozen bytes for each run of each issuer that wrote to it, more if it is busy, and nothing takes them out.
`shedding.md` says why.

## An object's values lie beside its row

Were they inside it, the 100,000th blind put would rewrite 100,000 values. They are separate disk entries, and the row of
100,000 siblings from one issuer is a single run. The same cut makes pages: a page is the row with its live dots outside a
range made unseen, which is again a row. It keeps *all* the dead dots, because any of them may be an ancestor.
