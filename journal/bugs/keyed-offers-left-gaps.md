---
topic: Bounds
---

# Stalls left gaps in a hot cart with idempotency keys

*2027-01-10. Status: fixed for lines that are removed or set.*

## How it showed

Load testing of a hot cart's metadata found it. 36 stalls left 41 gaps, even after a clear. Its healthy owners then asked each other for the whole row 104 times in 3,000 edits.

## Cause

Dots that were offered to a keyed write were never ended, since a twin would end with them. Any row with over 24 gaps was taken to lack writes.

## Fix

[Leftovers](../troubled-hot-carts.md#leftovers). A gap that a backfill has left is not counted for a while.

## Tests

`the_gap_of_a_keyed_write_that_has_failed_over_closes_with_its_line`, `so_does_that_of_one_which_was_refused_and_resent_elsewhere` and `gaps_that_no_owner_can_fill_are_seldom_asked_for`. The first case now has no gap and no backfill.
`a_keyed_write_that_fails_over_leaves_no_gap`, whose line stays, is still expected to fail.

## Cost

A home keeps the receipt of each open offer. A copy whose backfill is lost asks again only after 5 s, or 24 further gaps.
