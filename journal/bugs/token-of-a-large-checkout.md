---
topic: Wrong answers
summary: "it named every line."
---

# A large checkout's token could not be sent back

*2027-01-09. Status: fixed. Found by independent testing by a model, of carts.*

## How it showed

After a `take` of 16,000 lines, the token had 85,410 characters, and a read `after` it got 414.

## Cause

A `take` removes its lines one by one, so its burial has a tag for each.

## Fix

The token leaves the burials out. It has the dot of the checkout's record, which is saved in the same delta. That costs nothing, and the token now has 51 characters.

## Tests

`the_token_of_a_checkout_does_not_grow_with_its_lines`.
