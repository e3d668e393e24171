---
topic: Wrong answers
summary: "waiting was not enough, and taking sold lines back lost some."
---

# A checkout got lines that a merge was moving

*2027-01-09. Status: fixed, since [a checkout reads back](../exclusive-checkouts.md). Found by the simulator's search of merges, and then on real nodes.*

## How it showed

With no fault, a `take` in one data center and a merge in another both got a cart's lines, which stayed in the order and in the other cart. Four runs of the stories `terms`, `later` and `crossing` had 22 findings, all of this kind.

## Cause

[Turns](requests-race-with-a-merge.md) hold only within a data center, and not until a retry. A checkout ignored claims, and even removed them. Corrections took it for a shop's tidying, which [takes nothing back](../emptied-guests.md).

## Fix

A `take` that reads a claim on its lines reads again, for up to 0.75 s. A claim shows three rounds before its merge's last read, so that ends the race unless one of the two is slow.

To refuse such a checkout, or pass over claimed lines, would make them unsellable after a merge that is never retried.

## A cure that lost lines

Commit `bfce3d48` also noted which moving dots a checkout had got, and had the merge's retry or correction take those from the other cart. We believed that such lines are always in an order, so that nothing could be lost.
Independent testing by a model found two losses. A second merge with `max` had counted on the line before it was taken back: 58 carts of 100, with no fault. And a `take` that got a 503 as a cut began took, at the heal, what a later merge had moved: 34 of 34.
We undid it, since the old bug only doubles a line.

## Cost

A checkout beside a merge takes up to 0.75 s longer, with a read every 20 ms.

## What is left

A checkout still gets the lines if its merge has stopped or outlasts the wait, or if it is itself slower than the merge (`a_checkout_gets_no_line_that_a_merge_is_moving`, expected to fail).
To exclude that, every checkout would have to claim its lines as a merge does, for four more rounds.

## Tests

`a_checkout_in_another_data_center_waits_for_a_merge_or_comes_first` and `a_checkout_that_is_stored_after_a_merge_takes_nothing_from_the_shopper`.

Four runs with both the wait and the undone cure added the stories `login` and `shop`. Those with no fault, with restarts and with all faults found nothing, in 87,000 requests. The one with cuts had eight findings, each in a split and of a known kind.
Four were merges' retries that took a later line, two were resent adds that showed twice after the heal, and one was a checkout that a degraded merge missed. In the last, `plain` on one side and a sum on the other each brought a resent add.
