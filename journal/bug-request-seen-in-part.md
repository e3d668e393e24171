# A request can be seen in part

*2027-01-05. Status: open.*

## How it showed

"Remove the mug, add a pen" has so far reached one replica. Another client reads that replica and edits the cart, which spreads the removal ahead of
the add. If that disk is then lost, the request stays half done. A read that is not degraded can show this only if the request has not been saved, or
was saved as degraded.

## Cause

An edit repeats every removal in its context, and none of the adds (`causal/src/context.rs`).

## Fix

None has been made yet.

## Tests

This is expected to fail:

- `a_request_with_two_changes_is_not_seen_in_part`
