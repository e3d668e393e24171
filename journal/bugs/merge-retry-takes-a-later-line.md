---
topic: Wrong answers
summary: "to give it back did more harm."
---

# A merge's retry took the next guest's line

*2027-01-09. Status: no store can avoid it. Found by independent testing by a model, which checked a record of clients' requests.*

## How it showed

A login was saved on the large side of a cut. On the small side the guest's cart gained a pen, and the retry then moved it: 12 of 12.

## Cause

The receipt was out of the retry's sight.

## A fix that was undone

A move records its request. If two attempts have moved different lines, the sweep ends those that were written over 20 ms after the first, and puts them back under new dots. The usual correction then takes them from the shopper.

To return whatever only one attempt moved, as [checkouts do](retried-checkout-loses-a-line.md), would be wrong here. A line that the guest added before the login would go back to a cart that nobody reads.
So clocks decide, but only which cart has the line. It stays the shopper's if it was lowered, or if the guest's cart was emptied or that line removed meanwhile.

A second independent test then showed that this was worse, in 6 of 6 carts each. It undid a later login with a new key, which had found nothing to move and so left no trace. It returned a pen that the shopper had bought, which was then sold again.
And it brought back a guest's cart that had been deleted. The guest's row alone cannot tell what has become of the line, so the line now stays the shopper's.

## Why no fix is complete

Take the same run, but let the first attempt never arrive. The small side sees just the same, and there the pen is the guest's own, which the login must bring. So a retry that is not strict takes the pen, and the shopper can buy it before the heal.

To name moves after their requests only tells afterwards that it was wrong. We weighed a return that the shopper's row decides, as an ordinary move of what she still has. That spares what was bought or moved on.
It still undoes a later login and revives a deleted guest, unless every such request leaves a trace in an empty cart, and it lets clocks take a line from a shopper. It was not built.

## Tests

`a_merges_retry_beyond_a_cut_leaves_only_later_lines_to_the_guest` is expected to fail.
