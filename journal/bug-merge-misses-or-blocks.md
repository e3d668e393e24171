# A merge can miss a removal, or be refused for good

*2027-01-05. Status: open.*

## How it showed

The three nodes that own no copy of a guest's cart were cut off, and the guest removed a mug through them. A merge on the owners' side then gave the shopper the mug, for good.

In the model, attempts for two shoppers each saved a claim and stopped. Every retry of either was refused.

## Cause

A merge [reads every owner](bug-merge-of-a-guests-cart.md), and no owner knows of a write that only fallbacks have.

Of two attempts with a claim at most one can have gone ahead, but the guest's row does not say which. It may be only paused, and write later.

## Fix

None yet.

## Tests

`a_merge_follows_a_removal_that_only_fallbacks_have` and `merges_for_two_shoppers_that_both_stopped_can_be_finished` are expected to fail.

## Cost

None.

## Attempts that failed

Both were on paper.

- A merge could ask every node that may be a fallback. Any node may be one, and of 600 one is always down, so no merge would succeed.
- A retry could give way for good, by ending the graft's dots in its own shopper's cart and withdrawing that cart's claims. But an attempt that was only paused would
  then save a graft that brings nothing, and clear the guest's cart. The lines would be lost. The attempts need to agree on a winner in the guest's row before either moves, as in Paxos.
