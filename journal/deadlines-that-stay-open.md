---
topic: Carts and causality
summary: "for six open bugs about deadlines, what a cure would take, or why there is none."
---

# Open bugs about deadlines, and what each would take

*2027-01-10. Status: current. These are a model's arguments, on paper. Nobody has checked them, and no cure here was built.*

**Decision.** All six stay known issues. They look like one family, and are two: three ask for an order that no node can know, and three have a cure with a price.

## A repeat with no key

One client sets a lifetime of 0, adds a pen, and sets it to 0 again. Another does the first two, and its proxy repeats the `PUT`. The node gets the same bytes, and the first must lose the pen while the second must keep it. Only refusing every such request without a key would end that.

## A clear that cannot see a line

One side adds a pen, and the other clears the cart. If the add came first, the pen keeps the deadline. If it came last, it began a new cart, and expiring it loses it. Swap the two and skew one side's clocks to match, and every node gets the same messages at the same readings. So one of the runs is answered wrongly, and we keep the pen.

## A delete that saw nothing

One side makes a key with a deadline and writes to it again. The other's `DEL` finds nothing. If that came first the write must expire, and if it came between it must not. The same skew makes the runs alike.
Here we expire it, which is the order that the `DEL`'s answer of 0 has given. To spare it, every `DEL` of a missing key in an outage would store a row, and a session that one had missed would never end.

## A lifetime of under 0.1 s

A home [skips its second owner](seconding-renewals.md) within 0.1 s of its last renewal. That would be exact if no deadline could end so soon after a renewal that it replaces. So such a deadline could be moved to that moment, and its answer held until then.
Holding the answer alone would pass the open test, and leave the loss after any read that has shown the expiry. The whole cure needs the replaced deadline's time in every context, and makes a short `PEXPIRE` answer when its key has gone.

## A degraded deadline that missed a drop

It could wait for the dropped one's end, as [other deadlines do](bugs/deadline-never-ends-after-a-dropped-renewal.md), if the large side noted its ends too while an owner is away. That is 8 bytes for good in every key that is renewed in an outage.
It must also know that the dropped one was noted, since those of the cut's first second are not. That takes a third kind of sign, and the lanes are laid out in pairs.

## An expiry after a checkout, in the feed

A write that empties a cart while an owner is away could save the [epitaph](bugs/feed-guessed-how-a-cart-ended.md) "outlived" with its own time. That needs no new format, and costs 6 bytes in each such key.
But an edit with an old context does not know whether its cart has expired meanwhile, and would turn a true expiry into a `delete`. A checkout does know, so this would do for checkouts alone. It would leave plain removals, which the open test uses.
