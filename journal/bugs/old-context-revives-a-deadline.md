---
topic: Saved data is lost, or a node is stuck
---

# An edit with an old context brought back a deadline that had been dropped

*2027-01-06. Status: fixed, and superseded by [stamps](../stamps.md). Found by a separate check of the clients.*

## How it showed

With no fault, a shop read a cart, renewed its deadline, and cleared it with that read's context. The shopper added a pen, to a cart with no deadline. Another tab then sent "remove the cup, add a lamp" with the old context.
The cart had the old deadline again, and the pen and the lamp were destroyed. That happened to 10 of 10 carts on real nodes. So it did if `DEL` and an `EXPIRE` of the empty cart took the place of the renewal and the clear.

## Cause

A deadline that a clear has not seen stays stored. It is *idle*, since nothing that was seen under it is left. A removal whose context shows a deadline makes a *sighting*, which puts the remaining lines under whatever deadline the row has.
So the lamp made the idle one count, and the owners' notes gave it the pen.

An [emptying](deadline-from-before-a-delete.md) protects later lines from any deadline that was given before it. But a clear with a context dated its emptying by that context's read, which came before the renewal.

## Fix

Whoever drops a deadline says when, and not only when it had read the cart.

- If a write's [look](line-outlives-its-cart.md) shows that it leaves the cart empty, it records an emptying at the time of the look too. A degraded look will do, if the context agrees.
- If the look shows that it leaves an idle deadline beside other lines, it records an emptying too, after that deadline was given even if a slow clock says otherwise. That holds for the later edit as well, which so mends a cart whose clear had no look.
- A merge of a guest's cart records an emptying, as `DEL` does.
- A deadline that was given to an empty cart was never shown to anyone, so no sighting makes it count.

**What is left.** The clear's look may be late, or reach no second clock. Or the cart is emptied by `HDEL` or a merge, or out of the renewal's sight, and one of only two clocks is slow. If the edit's look then does not see the renewal either, the three writes are concurrent for all that any node knows.
The cart keeps the renewal, and the new lines expire with it.

## Tests

`an_edit_with_an_old_context_brings_back_no_deadline_that_was_dropped`, with four ways to drop it, the tests named `nor_does_it_if_…` that follow it, and `an_edit_with_an_old_context_brings_back_no_deadline_that_a_merge_has_dropped`.
Three rules have planted bugs. `a_dropped_deadline_stays_so_though_no_look_is_answered` is expected to fail.

## Cost

A few bytes in a cart that is cleared with a context while any cart has a deadline, and about eight in a guest's cart that has been merged. No format changes.

## Independent attack

The first fix dated an emptying only if a look that was not degraded saw the idle deadline. A second check lost the pen in four more ways: with the renewal or the clear on the small side of a cut, and twice after a merge. All four are mended.
Its 107,000 steps against an exact model, with no cut, found nothing else.

A third lost the pen with one slow clock of two, and after a merge of a line at 0. Both are mended. It also found a new bug: to save bytes, the cart had counted as emptied throughout, from the context's read until the look.
That overtook a deadline which had been given and had passed in between, out of sight, and brought its lines back. The two times are now kept apart: `a_clear_on_the_small_side_brings_back_no_line_that_has_expired_out_of_its_sight`.

A fifth found that a deadline in the old format, whose end stands in for when it was given, was overtaken at that end, in the future. That lost later adds in the same way as the attempt below. It is mended:
`a_deadline_of_an_earlier_version_dates_no_emptying_in_the_future`.

## Attempts that failed

Recording an emptying at both times when two clocks differ. A fourth check showed that a fast clock then dates every later deadline in the future, where no true emptying overtakes it, and so lost saved adds.
It was undone, and `an_emptying_beside_a_fast_clock_keeps_no_later_one_from_ending_a_deadline` guards against it.

On paper: having the edit's sighting cover only the lines that its context had seen. Those prove that the cart was never empty. But the updated context has the lamp and the old deadline, so a second edit would have revived it.
