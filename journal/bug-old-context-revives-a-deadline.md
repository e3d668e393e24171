# An edit with an old context brought back a deadline that had been dropped

*2027-01-06. Status: fixed, unless two looks fail. Found by an independent tester of the clients.*

## How it showed

With no fault, a shop read a cart, renewed its deadline, and cleared it with that read's context. The shopper added a pen, to a cart with no deadline. Another tab then sent "remove the cup, add a lamp" with the old context.
The cart had the old deadline again, and the pen and the lamp were destroyed. That happened to 10 of 10 carts on real nodes. So it did if `DEL` and an `EXPIRE` of the empty cart took the place of the renewal and the clear.

## Cause

A deadline that a clear has not seen stays stored. It is *idle*, since nothing that was seen under it is left. A removal whose context shows a deadline makes a *sighting*, which puts the remaining lines under whatever deadline the row has.
So the lamp made the idle one count, and the owners' notes gave it the pen.

An [emptying](bug-deadline-from-before-a-delete.md) protects later lines from any deadline that was given before it. But a clear with a context dated its emptying by that context's read, which came before the renewal.

## Fix

- If a write's [look](bug-line-outlives-its-cart.md) shows that it leaves an idle deadline, the write records an emptying at the time of the look. That holds for the clear, and also for the later edit, so one answered look is enough.
- A deadline that was given to an empty cart was never shown to anyone, so no sighting makes it count.

**What is left.** If both looks are degraded or late, the renewal, the clear and the edit are concurrent for all that any node knows, and the cart keeps the renewal. The new lines then expire with it.

## Tests

`an_edit_with_an_old_context_brings_back_no_deadline_that_was_dropped`, with four ways to drop it, and `nor_does_it_if_the_look_of_the_write_that_dropped_it_was_not_answered`. Each rule has a planted bug.

## Cost

A few bytes in a cart that is emptied with an old context. No format changes.
