---
topic: Hangs, crashes and refusals
summary: "a record that every owner has is not delivered, twins or not."
---

# A cluster was not Settled while retries kept racing

*2027-01-05. Status: fixed.*

## How it showed

With one write in ten sent through two nodes at once, [nine healthy nodes were never settled together](membership-gets-stuck.md#independent-attack), and `cartwheel status --wait` did not end.

## Cause

A record with a twin was never called safe, since the aliases might be on one disk alone. So every replica delivered it to every owner, and a node that has records to deliver is not settled.
That was so even if every owner had just confirmed the record, and the delivery had nothing to bring them.

## Fix

A record that every owner has confirmed is safe, twins or not (`RecordTally::are_safe`). Wherever its twin's record is or comes to be, that owner has both and makes the aliases. The twin's own
safety is judged apart, as before. "Settled" means what it did. A cluster in which racing retries keep missing an owner is still not settled, since they do have something to deliver.

## Tests

`a_healthy_cluster_is_settled_although_retries_keep_racing`. The planted bug `twins-on-every-owner-are-delivered` undoes the fix.

## Cost

An owner could settle a record before it had the aliases. [That is mended](leased-read-before-the-aliases.md).
