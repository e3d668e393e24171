---
topic: Wrong answers
summary: "the home takes out the new units, and one tally puts them back."
---

# Adds were told the sums of other turns

*2027-01-09. Status: fixed. Found by independent testing by a model, of the Redis commands, the core and recorded histories.*

## How it showed

- Concurrent `CART.ADD`s with idempotency keys were all told the last sum: 51 and 83 answers of 300.
- Beside a cart's first deadline, `HINCRBY` left out an earlier add, in 10 carts of 1,200.
- While the owner was catching up, about 1% of adds shared a number, and some that raced with a `DEL` were told 0.
- A `CART.ADD` that was pipelined behind a `DEL` was told 0, 6 times of 100.

## Cause

A home's batch and an entry's convoy each took later adds out of one report. Neither knew which units were new. So they never took out an add with a key, which may be a retry, and always took out one that went round again, which is not new.

A home that was not fit to report did not remember the add's turn, so a recount could not be sifted. And a connection merged all its writes into the report as the reply was written, even those that had had later turns.

## Fix

The home takes out of the report the units that its copy lacked. Batches and convoys put them back in order, by merging, so an old unit changes nothing ([`tally.rs`](../../crates/protocol/src/tally.rs)). No message gains a field, but older entries expect their own units in the report, so they get them until level 12.

A home remembers the turn of every add. If it has no report, it remembers each write of a batch. A connection merges in only what it had saved when the add began. Keeping `CART.ADD` in its key's order would have done that too, but would have made it wait for other commands in a fault.

That left one 0 in 7,421 adds around restarts, whose report was from after its removal. Such an add is now told nil.

## Cost

Each add costs a few more passes over its report. An add that races with a removal while its home changes can get nil. One with an idempotency key still gets 0 then, since that is right for a retry.

## Tests

The three stories of `traps/add_answers.rs` and `an_add_is_not_told_what_its_connection_did_after_its_turn` fail without the fix. `an_add_that_was_removed_before_it_was_reported_is_not_told_zero` has the last case.
