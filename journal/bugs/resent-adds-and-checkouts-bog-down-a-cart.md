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

## Tests

`a_checkouts_record_does_not_repeat_all_that_its_cart_has_removed`. `a_cart_that_is_checked_out_does_not_grow_with_resent_adds` is expected to fail: 500 resent adds leave 9,281 bytes, against 3,912.

## Cost

None was measured.
