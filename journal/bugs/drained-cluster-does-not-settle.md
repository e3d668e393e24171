---
topic: Hangs, crashes and refusals
summary: "after a restart, no record counted as safe for an hour."
---

# A cluster with a data center drained is not settled under keyed writes

*2027-01-06. Status: fixed by [receipts](../receipts.md), with which its test passes. Found by two separate checks of the operator's tools.*

## How it showed

Every node of one data center had left, and one other node restarted. Under writes with idempotency keys, `cartwheel status --wait` had not returned after 50 s. It did a second after the load ended. No answer was wrong.

## Cause

A record needs no delivery if N owners have it, or a majority that have been ready for 65 minutes. With two owners, of which one has restarted, neither holds. So every record is delivered, to owners that have it already, and a node with records to deliver is not settled.

## Fix

None.

## Tests

`a_cluster_with_a_data_center_drained_is_settled_under_keyed_writes_after_a_restart` is expected to fail. Its nodes are settled together a third of the time.

## Cost

None.

## Attempts that failed

Counting the ring's present owners in place of N cures the story, and no other story notices. It was not kept. It lets a coordinator whose ring is out of date, or a single owner, call a record safe that
no later majority need have, and the model of records has no changing number of owners to check that with. A retry that counts twice would be worse than a wait.
