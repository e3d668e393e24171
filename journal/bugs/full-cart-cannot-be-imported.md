---
topic: Saved data is lost, or a node is stuck
summary: "its quantities are now added if they do not fit as values."
---

# A full cart could be exported and not imported

*2027-01-06. Status: fixed. Found by a separate check of the clients.*

## How it showed

Adds made a cart of 26,000 lines, just within the limit. Its export could not be imported, even into the same cluster. The import said so and failed, but it had cleared the cart and put back only 23,999 lines.

## Cause

Added units take no room. The import writes every quantity as a value, whose digits do.

## Fix

If the values do not fit, the import reads the cart again and writes its quantities as adds, with idempotency keys. It checks them by reading, like every other key.

A quantity below 1 or over 1,000,000 is no single add, and still takes the room of its digits. A cart that does not fit either way is reported [as before](../../docs/migrating.md).

## Tests

`the_export_of_a_cart_that_adds_have_filled_can_be_imported`.

## Cost

A cart that is too large is written twice before it is given up.
