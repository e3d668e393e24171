---
topic: Clients and operators
summary: "`take` leaves a record in its cart, and a merge's terms only leave a part of its graft unsent."
---

# A checkout leaves a record in its cart, and a merge's terms only leave dots unsent

*2027-01-08. Status: current.*

**Decision.** `take` removes a cart's lines in its turn, and in the same delta stores them under its idempotency key for five minutes. A merge with `items`, `plain` or `max` keeps the guest's books as before,
and sends only a part of its graft. A line's `added_at` is the stamp of its oldest live write.

## The problem

A checkout was a read and then a clear. Over HTTP both clicks of a double click got the cart. With `MULTI`, `HGETALL` and `DEL` only one did, but if its answer was lost, so was the order.
A login added postcodes up, and was refused for a timestamp, which is over the largest quantity. Saving a line for later was an add and a removal, so a double click made two.

## Where a retry finds its lines

We weighed these on paper, and built the last.

| Option | Verdict |
|---|---|
| The idempotency record | It has only the write's new dots. Removed lines are dead, and have lost their names |
| A second key, with a deadline | No write spans two keys, so a crash between them loses the lines or gives them twice |
| A merge into an order's key | It takes four writes and three reads, and refuses both of two that race |
| **A value in a reserved field** | Chosen. It is saved with the removal or not at all. The sweep already ends such records |

Three rules came from trying to break it.

- **A take of an empty cart is recorded too.** Otherwise the retry of the second click takes what she has added since.
- **No context has the record.** Otherwise a `DEL` after the order forgets it.
- **A take removes its fields one by one, and does not clear.** A clear repeats every removal that it has seen. The second click would so make the first one's removal last, without the record from which its retry is answered.

At first the records counted towards the cart's size, so some 200 checkouts in five minutes filled an empty cart. They now have room of their own, of four times the limit, as expired lines do.
Without a bound the row could outgrow what a read can carry. To drop the oldest instead would give its retry another order's lines.

A line's id is a hash of its oldest dot. With the lowest dot, or all of them, an add on one side of a split would give the two checkouts different ids.

## The terms of a merge

A correction works out from the guest's row what a graft should have brought. Teaching it the terms would put them in every stored move, and into both models of merges.
But a correction only takes dots back, and taking back one that never came is harmless. So the move is recorded whole, and the terms cut the graft afterwards.
With `max` it brings the lowest units that the shopper lacks. Two attempts that read different quantities then bring nested sets, and the larger counts.

The price is that a correction of a `max` merge may take back a unit that was never sent, and so leave the shopper with what the guest had before. A plain number has a dot of its own, and is not taken back at all.

A copied number used to be an ordinary set, so it hid a smaller postcode that the shopper had set out of its sight. It now has a reserved bundle, and yields to any other value, and to a copy of a later set.
A time of zero would have done as the sign too, but could not order two copies. And where the shopper is further below zero than the guest's units can pay, `max` adds derived dots, which no correction takes back.

## Pages

Dates are in `/lines` and not in the plain read, which every page view makes. A page is cut from a read of the whole row, so it saves the client's time and not the node's.
