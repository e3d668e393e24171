---
topic: Wrong answers
summary: "no row travels without its receipts."
---

# An owner showed both attempts of a retry after fetching from a stand-in

*2027-01-09. Status: fixed.*

It was a known issue with no test. A model's review of the code found the cure.

## How it showed

In the simulator, an owner with the retry of an add fetched a hot cart from a stand-in, and showed two hats for one.

## Cause

A stand-in whose copy is full of gaps asks the owners for the row. If it lacked over 2,048 receipts, it got the whole row with only some of them, and later handed that on.

## Fix

It is sent nothing, like an owner, and takes no such row from an older node (`mending.rs`).

## Cost

A stand-in that misses some of a hot cart's keyed writes keeps its gaps, at a run each, until it has handed the cart over.

## Test

`a_stand_in_hands_over_no_attempt_of_a_hot_cart_without_its_receipt`. The unit test of the deleted rule went with it.
