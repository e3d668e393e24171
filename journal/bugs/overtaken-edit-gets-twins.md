---
topic: Wrong answers
summary: "an overtaken edit compares receipts."
---

# A strict checkout got a retried add twice

*2027-01-09. Status: fixed.*

Found by independent testing by a model, which checked a record of clients' requests.

## How it showed

A keyed add was saved while its owner in one data center was down. As that owner caught up, the retry raced with a `take` there, which returned two units in 422 and 715 of 3,000 tries.

## Cause

The checkout's read had the first attempt. The owner then stored the twin, and told the edit that it was overtaken. The read merged the owner's copy and ended at once, without the
comparison of receipts that every other read makes.

## Fix

The home's copy is one more answer to the read. If it may have twins that the read has not compared, the read goes through its further rounds again (`serve/read/sharing.rs`).

## Cost

Such an edit may ask another data center once or twice while it holds its key. Others pay nothing.

## Test

`a_checkout_that_is_overtaken_by_the_retry_of_an_add_gets_it_once`, with the planted bug `an-overtaken-edit-compares-no-receipts`.

## What failed

The first version of the story passed without the fix. The read's own repair took the first attempt to the home, which then knew the retry.
