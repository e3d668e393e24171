# A request was seen in part

*2027-01-05. Status: fixed in part.*

## How it showed

"Remove the mug, add a pen" had so far reached one replica. Another client read that replica and edited the cart, which spread the removal ahead of
the add. If that disk was then lost, the request stayed half done.

## Cause

An edit repeats every removal in its context, and none of the adds (`causal/src/context.rs`). It must: otherwise a removal that is never saved would bring back what the edit replaced.

A context gets such removals from a read. An updated context also gets them from the write's issuer, whose dead dots it takes in so that it has no gaps.

## Fix

- A read of a cart writes its merged row back to the owners before it answers, if fewer than W replicas have shown some of its dead dots, and fewer than W some of its others (`coordinator/read/sharing.rs`).
  Adds alone, or removals alone, cannot be torn, and cost nothing. If the write-back fails, the read is degraded.
- A write tells its replicas which dead dots its issuer knows of. The updated context takes only those that are dead on every replica that has confirmed it.

**What is left.** A read that one node answers has nobody to compare with: a degraded one, one at `r=1`, and one under a lease. Objects are not written back, since a put's context covers the version that it saw.

## Tests

- `a_request_with_two_changes_is_not_seen_in_part`
- `an_updated_context_does_not_spread_half_of_a_request_that_only_its_issuer_has`

`an_edit_after_a_degraded_read_does_not_spread_half_of_a_request` is expected to fail.

## Cost

A read that races both a removal and an add takes a second round trip, and sends the row. In the simulated storm of 60 nodes that is about one read in fifteen. A store and its reply are a byte or two longer.
