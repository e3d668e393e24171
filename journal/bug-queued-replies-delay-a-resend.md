# Replies from a link that had been slow delayed a resend by four seconds

*2027-01-06. Status: fixed. Found by random search.*

## How it showed

In seed 3000000000116, at `6d804be`, an add took 4.2 s although three nodes were healthy. One acknowledgement had been lost, and the write was sent again only after 4 s.

## Cause

The link to that node had been slow until just before. It now answered in 5 ms, but replies that had queued for 4 s were still arriving. Each was taken for the latest news of the node, and a write is not sent again to a node before its usual time has passed.

## Fix

A reply is no news if the node has promptly answered a request that was sent later.

## Tests

`a_late_reply_does_not_make_a_node_slow_that_has_promptly_answered_a_later_request`. The fix changes that seed's course before the add, so its passing shows nothing. With the fix switched on only once the add had begun, it took 0.44 s.

## Cost

None that was seen.
