---
topic: Saved data is lost, or a node is stuck
summary: "a deadline counts only while something that was seen under it is left."
---

# An emptied cart or a plain `SET` took another write's deadline

*2027-01-05. Status: fixed.*

## How it showed

None of this needed a fault. A shop read a cart, renewed its deadline, and cleared it with the read's context. The shopper's next cart then expired at that deadline, and if there was no next cart,
the name stayed on disk until then. And `SET k kept` expired with a concurrent `SET k brief EX 12`.

## Cause

A deadline belonged to the key. Only a removal that had seen it could end it, or a read that happened to come while the cart was empty.

## Fix

A deadline now counts only while the cart still has something that was *seen under it*. That is what its writer was shown, and what later writes have added to that with a **sighting**. A removal
that knows of the deadline and leaves a line writes one, and so does every Redis command that reads first. So no write has to see a deadline in order to drop it, and no read has to come in time.
A string is taken only by a deadline that it was seen under. The sweep drops a deadline that no longer counts, and the name goes with it.

A removal of lines that have already expired would make their deadline stop counting, and so bring back the lines that it had not seen. It therefore leaves a **pin**, and even a clear spares that deadline.

## Tests

`a_cart_that_is_emptied_while_its_deadline_is_renewed_passes_that_deadline_to_no_later_cart`, `a_plain_set_takes_no_deadline_from_an_earlier_one_that_it_could_not_see`,
`a_cart_keeps_its_deadline_when_every_line_that_it_had_then_is_removed`, `a_removal_after_the_deadline_brings_back_no_line_that_it_could_not_see` and
`a_deadline_for_a_key_that_is_missing_or_was_emptied_is_not_the_next_keys`.

## Cost

- A removal from a cart that has a deadline needs a dot, so it may take a round trip more.
- If writes that know nothing of a deadline remove every line that it covered, the rest of the cart loses it, although the cart may never have been empty. The store cannot tell, and keeps the data.
- A `DEL` still cannot end a line that is out of its reach. What became of later adds then was [a bug of its own](deadline-from-before-a-delete.md).

## What else was considered

Reading the cart after every removal narrows the race, and does nothing across a cut. Having every clear leave a dated record would make each checkout cost a dot and a sweep, and would keep deleted names on disk through an outage.

## Independent attack

The model of Redis showed that **a guest's next cart took the deadline of the one that had been merged**, with no fault. The merge spared every superseded dot of a cart that had a sighting, and those made the deadline count again
once the same item was added. It now spares only the hidden dots. See `a_guests_next_cart_does_not_take_the_deadline_of_the_one_that_was_merged`.

A string that was replaced through HTTP lost its deadline, since that write left no sighting. It now leaves one. See `a_string_that_is_replaced_through_http_keeps_its_deadline`. Two more regressions have [a page of their own](line-outlives-its-cart.md).
