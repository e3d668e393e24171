---
topic: Carts and causality
summary: "a lowering takes units that it saw, where it used to be a `set` that hid adds and outlived a checkout."
---

# Taking one off

*2027-01-04. Status: replaced by [tickets and accounts](bugs/concurrent-decrements.md), except for what it says of aliases.*

**Decision.** A negative `HINCRBY` ends that many of the added units that its read saw, lowest first, and makes nothing new. It is a `set` only
if some must come off an assigned value, or if the result is zero or less. Since that ends part of an add, the [aliases](twins.md) between two
attempts at one write now pair dot with dot.

## The problem

When [`set` got its present meaning](assignments.md), we made a lowering a `set` of what was left. It looked like one rule fewer. But a `set`
writes a new value that includes everything that its author saw, and that is wrong in two ways:

- **It outlives a checkout.** One device empties the cart while another takes one of five mugs off. The checkout removes the five, and the
  `set 4` stays. With no fault at all, that left mugs in 49 of 50 carts.
- **It hides saved adds.** From 1, one side of a split adds 10 and takes one off, and the other adds 20 and takes one off. The sets are 10 and 20,
  and concurrent sets never add up, so the cart showed 20. The ten mugs had been confirmed as saved.

None of our tests saw it, because no shopper in the simulator or the harness ever lowered a line, and the history checker had no word for it.
The same two experiments now give 0 of 50, and 29.

## What a lowering writes

| Option | Outcome |
|---|---|
| A `set` of the result | The two failures above. Last in `0442714`. |
| Negative units, as in a counter that keeps its increments and decrements apart | Not built. A checkout that had not seen the −1 would leave a line of −1 mugs, and it would need new dots. |
| Make the lowest units *dead* | Right answers, but the row grows. Built in `7c7117b`. |
| **Make the lowest units *superseded*** | Chosen |

We expected to make them dead, as version 0.1 did. But a `set` leaves what it replaces superseded, and a dead run never joins a superseded one.
A line that is both lowered and set then gains two runs at every turn. That needs no `HSET`: taking the last mug off is a `set` of 0.

These are the most bytes that the row or its context had, with one line written through three actors. The runs are deterministic, so each
figure is from one run (`crates/causal/tests/lowering.rs`).

| The line is | Dead, after 5,000 requests | Dead, after 20,000 | Superseded, after 1,000,000 |
|---|---|---|---|
| raised and lowered, never to zero | 54 | 54 | 59 |
| often lowered to zero | 1,965 | 8,025 | 77 |
| raised, lowered, and set one time in ten | 2,152 | 8,713 | 88 |

The last figure is from a workload that also removes the line now and then. Taking the *lowest* units matters as much: what has ended in a lane
is then always at its start, in one run. A planted bug that takes the highest makes the row grow again.

Superseded units have a second merit. Every write repeats the dead dots in its context, so dead units would travel with writes to other lines.
Half of the transaction "one mug fewer, one cup more" could then reach a replica without the other half. Superseded dots travel only with a write
that replaces their field.

A lowering does not repeat the dots that were already superseded in its field. They may be half of a `set` that was never saved, and the line
would then vanish wherever the value is missing. The price is that a lowering does not carry an earlier lowering that was never confirmed.

Inside `MULTI`, a lowering first takes back what the same transaction has added. Nobody else can have seen those units, so they need no dots at all.

## Aliases pair dot with dot

Twins were safe because no write ended part of an add. When any dot of one twin ended, the row ended all of the other, and dropped the alias.
With lowering that loses the rest of one twin and leaves the rest of the other unpaired. Say that twins A and B are three mugs, and one is taken
off A. All of B ends. A checkout that had seen only B now removes nothing, and two mugs come back.

| Option | Outcome |
|---|---|
| Split an alias where its dots' states differ | Not built. Two replicas would split one alias at different places, so a merge would have to cut and rejoin them to reach one form. |
| **Keep an alias whole until all of its dots have ended** | Chosen. The encoding did not change. |

The row walks an alias in slices, over each of which no twin changes state, and ends a slice of every twin when one has ended. Three details:

- A lowering ends its units in every twin that its read saw, not only in the one that counts. Otherwise a replica that has the other twin, and no
  alias yet, would confirm the lowering and go on showing the unit.
- An alias whose spans overlap could pass an ending along one dot at a time, 2⁴⁰ times. Only dots that were issued twice, or a hostile peer,
  can make one. If one pass does not settle an alias, it ends whole, as all used to.
- Whether an ended twin is superseded or dead can still depend on the order of merges, until two such rows meet. It could before. What a row
  shows never depends on the order.

## How it is checked

The models came first, and failed on both wrong designs. A wrong guess of ours showed there. We first gave the twins' model one lowering, merged
in one order, and it *passed* with the old aliases: ending all of B and one of A leaves two, which is right by luck. It fails only with a second
lowering, or a removal that comes after the alias. The model now tries up to two lowerings, from every read, in every order.

The history checker is not told whether a lowering took units or was a set, or it could not catch a store that chose wrongly. It works that out from
what the read may have held, and allows for both when it cannot tell (`testing/checker/src/lowering.rs`). Against its toy store, in 1,000 histories each:

| Flaw | Histories that catch it |
|---|---|
| A lowering is always a `set` | 212 |
| It takes one too many | 282 |
| It takes one too few | 272 |
| Lowering part of a twin ends all of it | 17 |
| Twins count twice after a lowering | 18 |

Shoppers now lower lines in half of the simulator's seeds, and 20,000 seeds showed no failure. Eight planted bugs each have a story that catches them.
Random search finds the old aliases too, but only at seed 4,544, and in 2,000 seeds it missed two of the subtler bugs.

Longer runs of the toy store raised three false alarms, all in requests with several changes to one line: two from the checker, and one from the toy.
80,000 histories now raise none. One of the alarms showed a fault in the real store
as well: beside a value that is no number, a lowering left out what its own transaction had just added.

## What is left

- Two concurrent lowerings that saw the same lowest unit count as one, as the contract allows. So may two in a row, if they saw different twins
  of one add before the twins had met.
- A lowering may take units of an add that was never confirmed. If that add is then lost, the lowering goes with it.
- The checker cannot follow a number that is below zero or unknown. After a lowering that may have left one, such as a Redis `HINCRBY` that got no
  answer, it holds that line only to showing no more than was ever added. So the harness's shoppers lower lines of their own.
- A Redis reply cannot say that its read was degraded, so on real processes the checker cannot tell that two lowerings were not concurrent. Only the
  simulator holds each of a series to its exact amount.
