---
topic: Wrong answers
---

# Attestations showed half of a request after a three-way cut

*2027-01-10. Status: fixed before it was released.*

## How it showed

Black-box testing of causality found it, on six real nodes. The west was cut off, and a cart was filled. Then the east was cut off too, and 60 requests there each swapped one line for another.
Edits carried the east's contexts to the west. Once west and central met, six carts of six showed the swaps' removals without their adds.

## Cause

The east [attested](../seals-and-attestations.md#attestations) removals that only it and its stand-in had. The west took them for dead. Central had those lines live and lacked the swaps, so the merge of the two removed them.

## Fix

An attestation says whether most owners had the dot dead. If they did not, an owner settles it only after merging a fellow owner's row, which makes the dot no longer a burial if that owner has it live.

## Tests

`an_owner_shows_no_half_of_the_swaps_that_a_third_has_missed`. On real nodes, none of the six carts shows a half.

## Cost

Edits that cross between two lone owners grow a cart as they did in release 0.4.0. A context with new items across a cut ends at 2,806 characters, against 2,091.
