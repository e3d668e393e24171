---
topic: Bounds
---

# Adds grew a large cart without end

*2027-01-05. Status: fixed.*

## How it showed

With no fault, adds to a cart of 20,000 lines grew its context until a node refused to take it back, so the cart could not be cleared with it.

## Cause

An actor has 4,096 lanes. Every further busy line shared lane 0, where each add is a run.

## Fix

An actor that has opened its last lane goes on in an *annex*: an actor whose identity is derived from its own (`causal/src/lanes.rs`). There may be 255 of them, which is a million lanes.
Wider lanes would have left fewer random bits in every actor, and so made it likelier that two are the same. An annex is used only in a row that needs it.

## Tests

`adds_to_the_lines_of_a_large_cart_do_not_grow_it` failed before. `a_cart_with_more_busy_lines_than_an_actor_has_lanes_loses_no_add` catches the planted bug `an-annex-is-not-looked-at`.

## Cost

No format has changed. A busy line still costs up to eleven runs for each actor, so [restarts](metadata-grows.md) can still make such a cart's context too long.

## Independent attack

The code was read for a way to issue an annex's dot twice, and none was found. An issuer that drops a row with an annex's dots gives up the actor, even if the row has none of the actor's own.
A restart or another chain draws a new actor, and with it new annexes. The outstanding dots keep the last of each lane, so the full lane that leads to an annex is always seen.
