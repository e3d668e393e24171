---
topic: Saved data is lost, or a node is stuck
summary: "it waits for the cluster to settle each time that it starts."
---

# A resumed export left out saved carts

*2027-01-10. Status: fixed. Found by a model, in black-box testing of the operator's tools.*

## How it showed

An export was interrupted. A data center was then cut off and saved 20 carts. The resumed export lacked all 20, exited with 0, and said that all keys matched.

## Cause

It [waited for saved writes](export-omits-carts.md) only when it began, though its later passes vouch for the present.

## Fix

It waits at each start, and keeps the stricter of the two findings on whom to hear.

A second tester resumed one after the old deadlines of 1,000 renewed carts had passed, and the import left them out. No pass looked at deadlines. A record now takes the later one.

## Test

`a_transfer_fails_while_saved_writes_may_be_out_of_reach` and `an_export_has_the_later_deadline_of_a_cart_that_is_renewed_meanwhile`.
