---
topic: Bounds
---

# Resent adds beside checkouts and moves bog down a cart of two lines

*2027-01-10. Status: open, and in part fixed.*

## How it showed

Black-box testing of checkouts found it, on three real nodes with no fault. Twenty-five clients made keyed adds to two carts, with 4 requests in 100 a move or a checkout, and sent two in five through a second node too.
In two minutes the rate fell from 127 requests a second to 9, and the rows had hundreds of KB.

## Cause

There are two. Each checkout's record repeated every dead run of its cart, and records stay for five minutes. And each add that is sent twice leaves aliases, which nothing folds and every read goes through.

## Fix

Only the first is fixed. A record leaves out the dead runs if there are over 32, unless one of its lines was put back and needs them for its id (`errands/take.rs`).
The row went from 309 to 166 KB. The rate still falls, from 123 a second to 13, in one run on a crowded machine.

[Referrals and bunches](../troubled-hot-carts.md) were then tried for the second. In a copy of that load, on a crowded machine, the rate over 90 s fell from 91 a second to 13, where it had fallen from 74 to 6.
**With nothing resent it still fell from 133 to 34**, and the rows grew as much, to 102 and 57 KB. So aliases are not the main cause. By reasoning it is what checkouts and moves leave in the row, but those rows were not taken apart.

## Tests

`a_checkouts_record_does_not_repeat_all_that_its_cart_has_removed`. `a_cart_that_is_checked_out_does_not_grow_with_resent_adds` is expected to fail: 500 resent adds leave 7,928 bytes, against 3,912. Before referrals they left 9,281.

## Cost

None was measured.
