---
topic: Wrong answers
summary: "a correction now knows which copy is the double."
---

# A line that two sides had merged came back, or counted twice

*2027-01-09. Status: fixed. Found by independent testing by a model, of clients and of a record of their requests.*

## How it showed

1. A guest's add and her login were each retried across a cut, and she checked out on the large side. After the heal the mug was back: 17 of 30.
2. One side saved a mug for later and moved it back, and both sides then logged in. The shopper had two: 8 of 8.

## Cause

In 1 the correction took back the twin with the higher dots, which half the time was the bought one. In 2 the mug had new dots on one side, and nothing tied them to the old.

## Fix

A move records whether it was degraded, and a correction keeps the twin of the one that was not. It also works out the dots that a moved line would have if it came back, and takes the original if the shopper got both (`causal/src/moves/doubles.rs`).

We weighed sending the twins' alias to the shopper, which would cover a checkout on either side. But version 0.2.0 takes a twin back by killing it, which would then kill both.

## What remains

A line that was bought on the small side can come back, as any that a degraded read showed. A line that went through two other carts before it came back still counts twice.

## Cost

One bit in each move.

## Tests

`a_line_that_was_bought_on_the_large_side_does_not_come_back_as_its_twin` and `a_line_that_was_saved_for_later_and_moved_back_counts_once_at_a_split_login`.
