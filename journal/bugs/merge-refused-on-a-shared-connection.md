---
topic: Wrong answers
summary: "it now looks only for writes from before it began."
---

# A merge was refused while its connection wrote to the guest

*2027-01-09. Status: fixed. Found by independent testing by a model, of clients.*

## How it showed

On a healthy cluster, 3 of 200 `CART.MERGE`s got `-UNAVAILABLE` while their connection sent `HSET`s to the guest's cart.

## Cause

The merge compared each read with all of the connection's writes, even those that were saved after the read began.

## Fix

It notes them once, before its first read. That costs a copy of what the connection remembers of two keys. None of 600 merges was then refused.

## Tests

`a_merge_is_not_refused_while_its_connection_writes_to_the_guest` plays that load. The race is narrow, and its one run without the fix did not meet it.
