---
topic: Wrong answers
summary: "such a read waits for the disk."
---

# A retry brought back an item that a read had shown among many

*2027-01-09. Status: fixed for reads that are not degraded.*

It was listed as beyond any store. A model's review of those limits refuted that.

## How it showed

A read showed 40 keyed adds that were on one disk and in two memories. A power cut and the loss of that disk erased them. The reader removed the line, and the retries brought it back.

## Cause

A context names sixteen receipts at most, and no read waited for a disk.

## Fix

A replica that would lose over sixteen of a key's receipts in a crash answers a read, or confirms its sharing, only once they are on its disk (`serve/replica/mod.rs`).
Waiting only at the sharing is not enough: when the adds are in every owner's memory, nothing is shared.

## Cost

A read of a cart that takes over sixteen keyed writes during one fsync waits for that fsync.

## What is left

The read was degraded, or every disk that had the receipts is lost.

## Tests

`a_retry_does_not_bring_back_an_item_that_a_read_showed_among_many_before_a_power_cut`, which was an expected failure, and `a_read_shows_many_keyed_adds_only_once_they_are_on_a_disk`. Each has a planted bug.
