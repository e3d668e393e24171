---
topic: Wrong answers
summary: "a move now records what was not sent."
---

# A merge with `max` kept units that the guest had removed

*2027-01-09. Status: superseded, since [a merge takes nothing back](../taking-nothing-back.md). Found by a model's reading of this journal.*

## How it showed

A shopper has one mug, and a guest five, of which three are removed out of the merge's sight. She could end with three, and not two.

## Cause

The correction took back units that the merge had never sent.

## Fix

The move records the unsent units. For each of those that a correction takes back, it also takes one of the line that was sent. It picks the lowest, so that repeated corrections agree.

## What remains

A plain number's copy is still never taken back, nor are the units with which `max` pays a line that is below zero. Both leave the shopper more, and the first is documented.

## Cost

A few bytes in the move for each line that both carts have.

## Tests

`a_merge_with_max_is_corrected_to_the_larger_quantity`.
