---
topic: Wrong answers
summary: "such a read is made again."
---

# A read beside an unawaited `CART.ADD` showed it too early

*2027-01-09. Status: fixed. Found by [the search of features](../searching-every-feature.md), with no fault.*

## How it showed

An `HGETALL` shared a pipeline with a `CART.ADD`. It showed that add, and lacked another client's write that had had its turn before. The cart had never been so.

## Cause

A connection merges its saved writes into whatever it reads. `CART.*` commands wait for nothing, so one could be saved after the replicas had answered the read, and was merged all the same.

## Fix

A read notes how many writes its connection has saved as it begins. If it is not degraded, lacks one of its key's, and one has been saved since, it is made again.

To leave such an add out was not built. It costs nothing, and the manual allows it. But a read that follows a `CART.ADD` in a pipeline has always shown it, and shops may count on that.

## Cost

Such a read takes a second round. Every Redis read keeps a copy of its question until it is answered.

## Tests

`a_read_is_made_again_if_it_lacks_a_write_that_was_saved_meanwhile`. The search of features no longer excuses it.
