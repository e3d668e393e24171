---
topic: Hangs, crashes and refusals
summary: "each was taken for the latest news."
---

# Replies from a link that was slow can delay a resend by four seconds

*2027-01-06. Status: superseded by [homes and holders](../homes-and-holders.md), since which no request is resent. Found by random search.*

## How it showed

In seed 3000000000116, at `6d804be`, an add took 4.2 s although three nodes were healthy. One acknowledgement had been lost, and the write was sent again only after 4 s.

## Cause

The link to that node had been slow until just before. It now answered in 5 ms, but replies that had queued for 4 s were still arriving. Each was taken for the latest news of the node, and a write is not sent again to a node before its usual time has passed.

## Fix

None. That seed passes now only because [another fix](power-cut-undoes-a-reads-sharing.md) has changed its course.

## Tests

`a_late_reply_does_not_make_a_node_slow_that_has_promptly_answered_a_later_request` is expected to fail.

## Cost

None.

## Attempts that failed

Taking a reply for no news if the node has promptly answered a request that was sent later. Switched on once that add had begun, it cut the 4.2 s to 0.44. But `overload_does_not_grow_a_hot_cart` then failed, with a cart of ten actors,
and seed 4000000000356 had a write of 3.1 s. Neither was traced, and both pass without it, so it was undone. The late write may be a bug of its own, which that change only brought to light.
Heeding the prompt reply only in the pause before a resend has not been tried.
