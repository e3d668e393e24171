---
topic: Wrong answers
summary: "it now gets 422."
---

# A merge with a reused key got 200 and moved nothing

*2027-01-09. Status: fixed. Found by independent testing by a model, of carts.*

## How it showed

A hat was saved for later, and then a pen, with one idempotency key. The pen stayed: 10 of 10.

## Cause

A merge's receipt knew nothing of its terms, so the second passed for a retry.

## Fix

The receipt has two more dead dots: one says that the terms are recorded, and one is their hash. A receipt of version 0.2.0 has neither, and refuses nothing. Nor does a merge that stopped before its receipt.

## Cost

Nothing for the default terms, and about 7 bytes in the guest's row for any other keyed merge.

## Tests

`a_merge_that_reuses_a_key_with_other_terms_is_refused`.
