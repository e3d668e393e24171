---
topic: Carts and causality
summary: "a decrement is exact until it is older than 32 others, and no removal undoes it."
---

# Tickets carry their views

*2027-01-08. Status: current.*

**Decision.** A ticket's label holds its view: the dots that its lowering saw. A view only widens. The 32 latest and the 20 narrowest stay exact, and those in between are joined into two.
Accounts and excuses are no longer written, and are read only in rows of disk format 4.

## The problem

[What a lowering saw](bugs/concurrent-decrements.md) was kept in an account, under a dot of its own. So a removal could end an account without its tickets, or without the account that replaced it. Each
such bug got a rule, and nine tests were still expected to fail. We played 480 hostile histories of 20 to 180 turns, with cuts and writes of any age, on real rows, against the model that forgets nothing
(`lowering_model.rs`). 116 ended with a wrong quantity, nearly all too high, and by up to 55.

## Options

Each figure is from one deterministic run. Bytes are the most that the busiest line of `lowering.rs` takes in a million requests.

| Design | Wrong of 480 | Bytes | Exact until older than |
|---|---|---|---|
| Accounts of ten entries, with excuses | 116 | 523 | 9 others |
| 32 views, joined after the 20 narrowest, each written in full | 5 | 1,774 | about 11 others |
| **The 32 latest and 20 narrowest views, packed** | 3, too low by at most 3 | 457 | 32 others |

Plain negative units were rejected on paper. A checkout that races a lowering leaves -1, and the next add then shows nothing.

Packing alone is what saves the bytes: a view is stored as its difference from the one before, in bits. It costs time only in rows that have tickets. To read a line and make its context takes 2 µs with one view, 4 with three,
and 66 to 87 with all 54, in the test profile on a busy machine.

## Old rows

We had meant to convert them in one pass, which would save the excused tickets as dead. But which are excused depends on what a copy has, so replicas that differ at the upgrade would each kill others. It also depends on
which of several concurrent sets is counted. So the old reader stays (`old_tickets.rs`), and a line's next lowering gives its tickets their views.

All of 10,366 whole and partial rows from those histories show what they showed. In 48, no one set's excuses keep the quantity, and at first their next lowering was a `set` of its result.
That was wrong: two at once counted as one, and one beside a checkout brought back up to 94 units. Each excuse raises a line by one at most, so some number of them always keeps the quantity, and a binary search finds it.

What is left is a first lowering on a copy that is behind. Of 4,663 such copies from the hostile histories, which lacked the last one to six writes, 41 ended below both the model and what format 4 had shown, the latter by up to 27.
Of 4,683 with a gap, 11 did, and 45 ended above both, by up to 18. Format 4 had forgotten what would make them exact. Copies that agree stay as they were.

**That conversion has since been deleted, and bare tickets stay bare.** We had blamed what format 4 forgot, but the conversion itself made the error, by fixing the excuses that one copy showed. We lowered 137 old rows by one, each unaware of one of 2,188 old removals:

| The first lowering | Took more than one | Raised the line | Lowering on, down to nothing |
|---|--:|--:|---|
| Gives the bare tickets views | 385, up to 57 | 4 | Not tried |
| Leaves them bare, and its tickets can use up excuses | 0 | 0 | 83 of 17,393 steps did not take just one |
| **Leaves them bare, and has no say in the excuses** | 0 | 0 | All exact |

## Wrong guesses

- **That 32 views make 32 lowerings exact.** With the 20 narrowest among them, the next to be joined had only about eleven after it.
- **That the widest views are the latest.** After a checkout that leaves tickets, the latest are the narrowest. So a view has a rank, which a join does not raise.
- **That repeating a ticket is harmless.** If it has a twin, a replica that gets both without their alias counts both. The alias now goes along.

## What is left

A line with over 53 views may count a lowering in full, if that is older than 32 others and a concurrent write has taken the units that it saw. The line then shows too few, but never fewer than a plain counter would.
[No bounded line can be exact there](bugs/concurrent-decrements.md#what-is-left). Before, such a removal undid lowerings instead, after ten rises.

The three wrong histories are such cases, and with no joins all 480 are exact. Two end in a removal and a `set` that had missed 85 and 68 lowerings. In the third, the 32 others were made on both sides of a cut,
and the error came with the join itself, on a side that lacked the other's latest writes. The proof shows that some limit is needed. That it is 32 is our choice.

## Without the bound

We later took the joins out, to see what exactness costs. `a_lowering_that_is_older_than_32_others_takes_only_units_that_it_saw` then passes. A line gains five and loses one, again and again, through three issuers.
These are single runs, in the test profile on a busy machine:

| Rises | Bytes | An add and a lowering | To decode, read and make a context |
|--:|--:|--:|--:|
| 64 | 231 | 0.14 ms | 0.16 ms |
| 256 | 763 | 0.8 ms | 0.6 ms |
| 1,024 | 2,879 | 4.3 ms | 4.0 ms |
| 4,096 | 11,328 | 18 ms | 16 ms |

Time runs out long before the cart's 1 MiB does. A hot counter would have its owners spend 16 ms on each read within seconds, and more for good, while their other keys wait. Any higher bound also fails the tests that hold a busy line to 555 bytes,
and only moves the wrong answer. So the joins stay. To join nothing while an owner is away would cure splits, at the same cost in every outage, and was not built.
