---
topic: Bounds
---

# Adds that were sent through two data centers grew a hot cart

*2027-01-10. Status: fixed, except across a cut.*

## How it showed

Load testing of a hot cart's metadata found it, with no fault. One write in ten went to two data centers. After 156 s the row had 41 KB, and the typical wait had gone from 32 to 742 ms.

## Cause

Each data center's home numbered its attempt, so each such add left an alias for as long as its line stayed. Every merge looked at all of them.

## Fix

[Referrals](../troubled-hot-carts.md#referrals) and [bunches](../troubled-hot-carts.md#bunches).

## Tests

`a_cart_gains_few_twins_from_adds_that_all_go_through_two_data_centers`, and for the bunches `bunches_pass_over_no_alias_that_matters` and `a_merge_joins_all_that_have_a_span_in_common`.
`a_cart_does_not_grow_with_retries_that_were_stored_twice`, which has a cut, is still expected to fail.

## Cost

Such a cart's keyed adds wait for one more round trip between data centers.
