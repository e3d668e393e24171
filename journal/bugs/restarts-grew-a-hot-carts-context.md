---
topic: Bounds
---

# Restarts grew a hot cart's context

*2027-01-10. Status: fixed.*

## How it showed

Load testing of a hot cart's metadata found it. Twelve restarts took a context of 20 lines from 714 to 3,182 characters.

## Cause

Each actor leaves some 23 dead lanes. A context leaves those out only while its cart is at rest, which a hot one never is.

## Fix

[Seals](../seals-and-attestations.md#seals).

## Tests

`a_busy_context_leaves_out_the_finished_actors_that_every_owner_has_dead`, `a_seal_fits_until_another_dot_of_its_actor_ends` and `real_dots_in_the_lane_of_seals_are_not_left_out`. The first case now goes from 634 to 708 characters.

## Cost

The row still grows with each restart, and by one more run.
