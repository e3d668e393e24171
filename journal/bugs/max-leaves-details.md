---
topic: Wrong answers
summary: "it now sends them only with a unit."
---

# A merge with `max` left details that outlived their line

*2027-01-09. Status: superseded from level 13, where [details come with their units](../sending-every-line.md). Found by independent testing by a model, of carts.*

## How it showed

After such a merge, the shopper cleared her cart with an earlier context. The guest's details then showed on her next mug: 10 of 10.

## Cause

The merge sent the guest's details although it sent no unit.

## Fix

It sends none then, as with `plain`. So a line of the shopper's that is at least as large keeps only its own details, even if it has none.

## Tests

`max_brings_details_only_with_a_unit`.
