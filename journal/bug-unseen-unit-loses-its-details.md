# A unit that a removal could not see loses its line's details

*2027-01-09. Status: open. Found by a model's reading of the manual.*

## How it showed

A mug is added with no details, beyond a split or in a race, while a checkout removes the first mug and its price. The second mug stays, with no price.

## Cause

A removal spares details only for the units that its own read finds.

## Why it is open

We weighed three cures, and built none.

- A replica could put the details back if a removal leaves it a unit. But a unit that was added after the removal may arrive first, and would get the old price. That needs the time of every removal, emptyings included.
- Each add could save the details again. That is a read for every add, and a copy of up to 16 KiB.
- Removed details could stay hidden until the horizon has passed. Every checked-out cart would then keep its name for the length of an outage.

## Tests

`a_unit_that_was_out_of_a_checkouts_reach_keeps_its_price` is expected to fail.
