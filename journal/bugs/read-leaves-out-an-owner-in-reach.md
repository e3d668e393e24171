---
topic: Wrong answers
summary: "it compares receipts in pages."
---

# A read left out an owner that was in reach

*2027-01-09. Status: fixed. Found by a model's review of [uncompared copies](../uncompared-copies.md).*

## How it showed

After a split in which each side took over 8,192 keyed writes to one cart, reads showed one side's, and strict ones failed, until a pull had ended.
And if the nearest owner died between its answer and its receipts, the read kept that copy and left out the owners that were still there.

## Cause

A read compared receipts in one step or not at all. It kept copies in the order of their answers, and did not ask again once one replica had failed it.

## Fix

It fetches and compares 8,192 at a time (`serve/read/sharing.rs`). The replica that compares them keeps them, so later reads have fewer to do. The read keeps eight pages' values at most.

A degraded read goes on without a replica that does not reply, and considers that copy last.

## Cost

Two round trips and about 400 KB for each page, in the first reads after such a split. The read before an edit takes no pages, since it replaces what any copy has.

## What is left

An owner that falls silent between its row and its receipts is still left out. To merge its row would count retries twice. Only answers that always brought every receipt would avoid that, at 25 bytes each in every read.

## Tests

`reads_after_a_long_split_show_both_sides_writes_once` and `a_degraded_read_has_every_write_of_the_owners_that_are_still_in_reach` fail without the fix.
`a_read_counts_retries_once_among_more_receipts_than_it_can_fetch_at_once` had expected a degraded answer, and now asks for a full one. So `a_row_with_very_many_receipts_waits_for_them` no longer expects a refusal.
