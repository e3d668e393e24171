---
topic: Wrong answers
summary: "reports have the type, and such an add answers nil. Taking it back made the error untrue."
---

# Adds to text or to another type were saved, and told numbers

*2027-01-09. Status: partly fixed. Found by the recorder, and by independent testing by a model, of the Redis commands.*

## How it showed

- `HINCRBY` on text answered nil with a quorum in reach, if its home had missed the text.
- On a string, it answered 1 and made the key a hash. In a split it always did, alone or in a pipeline.
- With no fault, `CART.WRITE` made a string a hash if it had a `SET` or a `REMOVE`.
- A first `CART.ADD` with an idempotency key was told 0 if its report came from after a removal.

## Cause

Only the home's copy was checked, and a report had nothing of the key's type. `CART.WRITE` asked for the check only if it had nothing but adds. Any add with a key passed for a retry.

## Fix

A report has one field of each type, if the key has any but the hash. An add whose report shows text or another type gets no number.

`CART.WRITE` is checked whenever it makes a line, against what its own removals and sets leave. Only an add that its home knew for a retry is told 0.

## What failed

We had such an add removed again and given Redis's error. Two tests under load then found reads that listed its units, though the error says that nothing was written. [That had been foreseen](add-to-text-in-a-cut.md), and it was undone.

## Cost

`CART.WRITE` that adds to text beside other changes is now refused.

## What is left

Such an add is still saved, and answers nil. `CART.WRITE` gets no report.
Of adds that race on another type, each can take the other's line for a sign that the key is a hash. [A degraded add](add-to-text-in-a-cut.md) has to be saved.

## Tests

These fail without the fix: `an_add_that_is_kept_beside_another_type_is_answered_with_no_quantity`, `an_add_to_what_may_be_a_string_is_told_no_number`,
`no_add_or_merge_changes_the_type_of_a_key` and `a_write_with_a_context_may_replace_text_and_may_not_add_to_it`. `only_a_retry_whose_line_has_gone_is_told_zero` has the last case.
The rest was later [judged right](../proofs.md#right-as-they-are).
`an_add_through_an_owner_that_has_missed_text_or_a_type_is_told_no_number` demands that such an add never answers a number.
