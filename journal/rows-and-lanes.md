---
topic: Carts and causality
summary: "a row is one list of dot ranges, and a busy line gets its own counter, so a hot cart stays small."
---

# How a row is stored, and how a hot cart stays small

*2027-01-04. Status: current. What a `set` does to a row was [changed later](assignments.md).*

**Decision.** A row is one sorted list of *runs*, each a range of consecutive dots in the same state. Each actor has
many counters, called *lanes*, and a busy line of a cart gets a lane of its own, so that all its adds extend one run. A
cart of 20 items then stays around a kilobyte however many writes it takes.

Every unit added to a cart is named by a *dot*, which is an actor and a counter. [The
glossary](words.md#causality) has the other terms.

## One list instead of two sets

[The starting design](starting-design.md#4-the-starting-design) keeps a row as two sets of dot ranges, *live* and *seen*.
Its merge keeps what both rows hold live, and what one holds live and the other has not seen. For a single dot, that
rule is just the maximum in the order unseen < live < dead.

So a row is one sorted list of runs, each either dead or live for some item, and a merge is one pass over two lists.
Every row has exactly one encoding, and the decoder rejects any other. Stored bytes can therefore be hashed and sent
without being encoded again (and in version 0.1, signed as a context too). `crates/causal/tests/model.rs` checks rows
against a simple map from each dot to its state.

## Keeping a hot cart small

With one counter for each actor, adds to twenty items interleave, and each add becomes its own run. The design's model
reached 4.8 million runs in twenty minutes. We considered three cures, and built only the last.

| Option | Verdict |
|---|---|
| A counter for each item | Adds always extend one run, but every item that was ever removed leaves a dead run for good. That fails on a cart whose items are always new. |
| Give a busy line a block of counters, as in the starting design | The issuer must remember its open blocks, and close each by marking the unused part dead. That is a write that nobody asked for, and a crash before it leaves a permanent gap. |
| **Lanes** | Chosen. An actor has 4,096 counters. Quiet lines share lane 0, a busy line moves to a lane of its own, and a lane whose last dot is dead is free again. |

A lane is a block with no end, so nothing ever has to be closed. The right lane can be read from the row, so the issuer
has nothing to remember.

The first version gave a line its own lane once it had two runs. We made 200,000 writes through three actors, and noted
the largest row in each quarter of the test (`crates/causal/tests/carts.rs`). The items' names account for 340 of these
bytes.

| Cart | Bytes, over the four quarters | Runs |
|---|--:|--:|
| 20 items, with one write in ten lowering a quantity | 833 in each | 164 |
| 20 items at a time, always new | 775–789 | 172–177 |

The cost is that a cleared cart keeps one dead run, of about 3 bytes, for each lane that was ever used. Closed blocks
would have merged into a single run.

## Lanes were never given back

We had not foreseen that the number of lanes in a row can only grow. [At 600
nodes](fleet.md#what-else-the-machines-showed), one network stall queued the hottest cart's writes. Hundreds of
short-lived lines were live at once, each opened a lane, and the cart stayed at 2.5 KB for good. That no longer fitted a
datagram, so its owner slowed down, queued more writes and opened more lanes, up to 12 KB.

So we made lanes harder to get. An actor's first 32 lanes still needed two runs, and further lanes needed ten.

| Size of the row | Before | After |
|---|--:|--:|
| 500 short-lived lines of five adds each, then cleared | 1,295 bytes | 107 bytes |
| 20 items, fixed or always new | as above | unchanged |
| 200 lines that are only ever added to, through three actors | 9,738 bytes, steady | 21,273 bytes, steady |

The last row is the price. We accepted it because lines in real carts get removed, which clears their early runs,
whereas lanes stay for ever.

## Tuning again after `set` changed

A `set` used to clear a line's early runs too. It now [marks them superseded](assignments.md), so they stay in lane 0
until the line is removed, and the line keeps its lane until then as well. The short hot-cart scenario began to exceed
its limit of 4,096 bytes in about half of its runs. Most of that row was lane 0: the first 32 lanes were taken, so each
line had left ten runs there for each actor.

| Runs needed for an early lane | Number of early lanes | Runs needed for a later lane | Largest context, bytes: median (range) | Scenario runs |
|--:|--:|--:|---|--:|
| 2 | 32 | 10 | 3,984 (3,715–4,139) | 5 |
| 2 | 64 | 10 | 3,255–3,480 | 2 |
| 1 | 32 | 10 | 3,511 (3,143–3,835) | 4 |
| 1 | 32 | 4 | 2,743, but short-lived lines pile up lanes again | 1 |
| 1 | 48 | 6 | 3,001 (2,834–3,288) | 4 |
| **1** | **56** | **10** | **2,952 (2,592–2,972)** | 4 |

We chose the last row. The four steady carts in `tests/carts.rs` also shrank, by 3 to 34%. The price is that the 500
short-lived lines now leave 178 bytes instead of 106.

## Actors are per partition

In the starting design, an issuer remembers its counters for a row after handing that row over, and takes a new actor
when its table of counters is full. But a leaving node would fill any table. So an actor belongs to one partition, and
is retired as soon as a row that mentions it is handed over and deleted. Only that partition's rows pay for the new
actor. ([A fallback](twins.md#two-other-ways-in-which-a-row-grew-with-its-writes) does now remember a bounded number of counters.)

A row gains about a dozen bytes for each actor that ever wrote to it, and more if it is busy. [Nothing removes
them](shedding.md).

## An object's values are stored beside its row

If an object's values were inside its row, the 100,000th put without a context would rewrite 100,000 values. So each
value is a separate disk entry, and the row of 100,000 siblings from one issuer is a single run.

The same separation gives us pages. A page is the row with its live dots outside some range made unseen, which is itself
a valid row. A page keeps *all* the dead dots, because any of them may be an ancestor of a version on that page.
