---
topic: Bounds
---

# A cart's metadata can grow without bound

*2027-01-05. Status: open.*

## How it showed

A cart [gains bytes](../../docs/known-issues.md#a-carts-metadata-can-grow-without-bound) with each restart of a writer, each retry that was stored twice, each merge, and each write that finds no witness.
A large cart whose lines are all busy gains so much with each restart that its context can become too long to send back.

## Cause

A row never forgets an actor, since forgetting [has lost writes before](../shedding.md).

## Fix

Growth with [overload](overload-grows-a-hot-cart.md) and with [the adds to a large cart](large-cart-runs-out-of-lanes.md) is fixed, unless an overload is so deep that nodes give up on each other. Contexts now [leave out spent dots](../spent-dots.md). The rest has not been attempted.

A simulated hot cart took 2,000 adds a second, a fifth of them keyed and sent through two nodes at once. After a pause, a kill and a cut its context had 635 bytes, but its row had 12 KB after 11.5 s, nearly all of it aliases.
Attempts that reach one home before either is stored become twins too. A cart that keeps gaining twins now has [both kinds prevented](../troubled-hot-carts.md#referrals), except across a cut.

The live hot cart with ever-new items once had 5,559 bytes on a fallback, on a busy machine. Two more runs there had at most 2,748, in hints that were about as large as the owners' rows, which reached 3,472. So that has not been explained.

Thirty real nodes on four shared cores were offered 5,000 writes a second to one cart. Its context had 3,675 bytes before any fault, 14,654 after its owners had been paused fifteen times, and 14,667 at rest. That was not traced.

## Tests

These are expected to fail:

- `a_cart_does_not_grow_with_the_restarts_of_its_writer`
- `a_cart_does_not_grow_with_the_writes_of_a_node_that_has_no_witness`
- `a_cart_does_not_grow_with_retries_that_were_stored_twice`
- `a_write_that_is_refused_before_its_offer_comes_leaves_no_gap`
- `a_cart_that_is_cleared_keeps_nothing_of_the_guests_that_were_merged_into_it`
- `a_guest_does_not_grow_with_the_logins_that_have_merged_it`
- `an_overload_in_which_nodes_give_up_on_each_other_does_not_grow_a_hot_cart`
- `the_context_of_a_large_busy_cart_fits_a_request_after_restarts`

The overload's test ends with 16 actors, where the bound is 9. Its row has under 1 KiB, so only real nodes have shown one of over 4 KiB. The large cart's context has 9.3 million characters after eight runs of an issuer.

## Cost

None yet.
