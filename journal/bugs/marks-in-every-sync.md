---
topic: Bounds
summary: "only a sync that needs marks now gets them."
---

# Marks doubled what a move sends

*2027-01-05. Status: fixed.*

## How it showed

On a busy machine `churn_sends_little_more_than_what_changed_owner` failed in three runs of four. Its round with a crash sent 1.5 to 2 times the bytes that changed owner, where it had sent 1.2.

## Cause

A crash under load leaves degraded writes, and so [marks](reads-miss-degraded-writes.md). Every reply to a comparison of whole hashes carried all the marks of its partitions. Most of those are inquiries, or come
from voters, several times a second. The replies came to as much as 1.4 MB, where they had been 35 KB.

## Fix

A comparison says whether it wants marks. Only a sync for a lease does, or one by an owner that does not vote yet.

## Tests

`marks_are_sent_to_an_owner_that_catches_up_and_not_back_to_the_voters`, with the planted bug `every-sync-brings-marks`.

## Cost

The request is a byte longer. An owner that is catching up still gets the marks anew with each sync.

## Another way for that test to fail

With three copies of it and a search on four cores, one run checked only 59,889 of its 60,000 cold carts exactly. Pausing a node for 4 s while the carts are loaded does the same, on older builds too, with
no cart wrong. We infer that the client sends those writes again, with no idempotency key, so that the audit must allow two totals. The test now says how many carts were wrong, and how many in doubt.

We had the client of the cold carts wait 14 s for a silent node, and undid that: an independent review found that it let a node be silent for so long with no fault.
