---
topic: Saved data is lost, or a node is stuck
summary: "its own degraded writes surfaced after its deletes."
---

# An import brought back carts that had been checked out

*2027-01-05. Status: fixed.*

## How it showed

`import --follow` wrote through the east, which was then cut off. It went on through the west. Shoppers checked out in Redis, and the import copied the deletes. When the cut healed, the carts were back,
and the import exited with 0.

## Cause

Some of its writes had been saved on fallbacks in the east. Reads in the west did not show them, so it wrote those carts again, and its deletes removed only the second copies.

## Fix

An import notes each key that has had a degraded or unanswered write. Before it reports success, it [waits for the cluster to settle](export-omits-carts.md) and copies those keys again.
It also waits at its start, for what an earlier import may have left.

## Tests

`writes_that_an_import_left_behind_a_cut_bring_no_cart_back` and `a_transfer_fails_while_saved_writes_may_be_out_of_reach`.

## Cost

As for an export, two dead members stop an import, unless it is given `--allow-unsettled`. If any write was doubtful, the switch takes a second or so longer, and fails if the cluster does not settle.

## Independent attack

The first case no longer shows. With one of six members dead, an import that deleted 300 carts left none to come back with it.

One doubt is left, from reading. An attempt that got no answer may be on the absent member alone. Only its idempotency key ties it to the retry, and that is promised for an absence of up to an hour.
