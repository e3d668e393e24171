---
topic: Hangs, crashes and refusals
---

# A read failed beside its own connection's write to a large cart

*2027-01-09. Status: fixed.*

## How it showed

Independent testing by a model, of the clients, found it. In a healthy cluster, a connection wrote 9 KB to a cart, and then sent `CART.ADD`s and reads without awaiting them. Up to 45 of 100 carts had a read refused.

## Cause

Above 8 KiB a connection keeps only the dots of its writes, and doubts a read that lacks one. It did so even for a write that was saved after the read began.

## Fix

A read that is not degraded has every write that was on a quorum as it began. So one that only shows the key is no longer doubted for such writes (`Memory::complete` in `api/src/own_writes.rs`).

## Test

`a_quorums_read_is_not_doubted_for_a_large_write_that_was_saved_meanwhile`.

## Cost

None. A read that a write is built on is still compared with everything.
