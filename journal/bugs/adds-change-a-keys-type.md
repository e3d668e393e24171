---
topic: Wrong answers
summary: "a read now decides whenever the home has another type."
---

# An add turned another type into a hash

*2027-01-09. Status: fixed. Found by independent testing by a model, of the Redis commands and of suspected losses.*

## How it showed

With no fault, `HINCRBY` on a set, list or counter succeeded if the key had been a cart that expired a second earlier. `CART.ADD`, `CART.WRITE` and `CART.MERGE` always did. `TYPE` then said `hash`.

## Cause

The home went by its stored copy, which counts as a hash while it has any line, even an expired one. Only `HINCRBY` asked for the check.

## Fix

The home holds an add back for a read if its copy has anything of another type. `CART.ADD`, and a `CART.WRITE` of only adds, ask for the check. A merge is refused if its read of the shopper's key is not degraded and shows another type. Other writes over HTTP are as they were.

## Cost

Each add to a key that has two types costs a read. `CART.ADD` on text gets `HINCRBY`'s error, where it got nil. Three tests had used it to put an add beside text or a string, and now use a cut or HTTP.

## Tests

`an_add_to_a_string_is_refused_although_the_lines_of_an_expired_cart_are_still_stored` and `no_add_or_merge_changes_the_type_of_a_key`. Both fail without the fix.
