---
topic: Hangs, crashes and refusals
---

# Adds to many large carts took gigabytes

*2027-01-10. Status: fixed.*

## How it showed

Stress testing at the system's limits found it, on three real nodes with no fault. One `HINCRBY` to each of 700 carts of 1 MB took a node from 0.5 GB to between 1.6 and 2 GB. A small cart's add waited 3 to 6.5 s, and 78 to 126 of the adds were answered with no quantity.

## Cause

A write was let in by the size of its delta, but has every owner load and store its whole row. All 700 were under way at once, and the last were so late that they turned degraded.

## Fix

[Large rows get room by their bytes](../room-for-large-rows.md).

## Tests

`adds_to_many_large_carts_go_a_few_at_a_time_and_a_small_cart_passes_them` and `reads_go_one_at_a_time_while_too_much_is_held`. In two runs of the first case all 700 got their quantity, within 992 and 963 MiB, and the small add waited 1.0 and 1.6 s on a crowded machine.

## Cost

See the decision.
