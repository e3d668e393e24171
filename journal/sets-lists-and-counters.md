---
topic: Clients and operators
summary: "they are ordinary fields, and an amount adds up because each of its digits is added as units."
---

# Sets, sorted sets, lists and counters are ordinary fields

*2027-01-08. Status: current.*

**Decision.** Each of Redis's other types is made of a row's ordinary fields, under a reserved first byte. A member is a field, and so is a list's element, named for its position.
An increment is written in base 1,000,000, and each digit is added as units to a field of its own. The merge and the stored form of a row did not change.

## The problem

Cartwheel could not keep a wish list for a stock Redis client, and passed 162 of the 901 cases in Redis's own tests of these types. It also refused Spring's field names, which are not UTF-8.
Every new type had to keep the promises of a cart: a removal takes only what it saw, increments add up in a split, and a busy key stays small.

## Amounts that add up

We weighed these on paper, and built the last.

| Option | Verdict |
|---|---|
| Read the number, and assign the sum | Of two increments in a split, one is lost |
| One unit for each 1, as `HINCRBY` has | A write has under 2³² dots and no fractions. A lowering also stops at zero, which a counter must not |
| One assignment for each increment, folded now and then | Two sides that both fold count the common part twice. With no folding it grows for ever |
| A running total for each node | A removal cannot take part of a total, so what it saw comes back with that node's next increment |
| Digits in base 2²⁰ | Exact for floats, but `ZINCRBY 1` on 0.1 then writes its rounding error too, and `INCRBYFLOAT` is decimal |
| **Digits in base 10⁶** | Chosen. `INCR` is one unit in one field, and `INCRBY` touches at most four |

`ZINCRBY` works out the float that Redis would, and adds the exact difference between that float's shortest decimal and what is stored. So commands in turn match Redis bit for bit, and
0.1 + 0.2 is 0.30000000000000004 on both. A difference of over eight digits, as from 1e-300 to 1e20, is assigned instead. It would otherwise take up to 110 fields, and the old score is lost in the new one anyway.

`INCRBYFLOAT` does not copy Redis's 80-bit rounding. That would take a library of soft floats, to turn 1000.1 into 1000.09999999999999998.

`HINCRBYFLOAT` is still refused. A hash's field is also read by HTTP, merges and lowerings, and each would have to learn of digits.

## The order of a list

| Option | Verdict |
|---|---|
| The whole list as one value | Of two pushes, one is hidden |
| Each element names its neighbour | Removed elements must stay as anchors, so a capped list grows |
| One more than the last position | A push that finds no copy does not know where the end is, and after a split an hour-old view can precede a new one |
| **That, or the time if it is further out** | Chosen. A random tag tells equal places apart. The clock chooses only the order of concurrent pushes |

An insertion takes the shortest bytes between its neighbours. A thousand in one gap make a position of under 200 bytes.

## What we had missed

- **A removal cannot name what it sees as dead.** `HDEL` repeats an earlier, unsaved removal by a burial in its field. But a retried `ZREM` does not know which digits the score had, and `LREM` not which positions.
  So a burial in a member's field now covers its digits, and `LREM` buries by value. A trim or a pop still repeats nothing. Burying the whole list would spread half of another client's `LREM` and `LPUSH`, and lose an element to save a longer list.
- **`ZADD NX` is an add too.** If it writes nothing for a member that is there, a removal beyond a cut takes a wish that she has just renewed. If it assigns the old score again, that beats a concurrent `ZADD` by being later. So it assigns the score as *kept*, which yields to any that was given.
- **The order of changes matters.** `ZADD` on a member that has only increments must assign before it removes them. Otherwise the key is empty for a moment, and loses its deadline.

## Binary names

A name that begins with 0xF5 or more gets 0xF5 in front, which keeps the order of names. No stored name changed, since UTF-8 never has those bytes.
