---
topic: Bounds
summary: "on the cost of a pause, the runs of a line, and what a deleted cart leaves."
---

# Three fixes have passed limits that were promised

*2027-01-05. Status: open.*

## How it showed

[The costs of the fixes](../results/cost-of-the-fixes.md#each-fix) were compared with [the list of promises](../../testing/recorder/promise-list.md). Rows D33, D38 and D62 no longer hold.
A read can wait 8.8 s after a pause, a lowered line can have seven runs where five were promised, and an emptied cart can leave 43 bytes where 40 were.

## Cause

- A node that wakes [cannot tell a dead owner from a slow witness](ousted-owners-read-stale.md#why-a-dead-owner-is-waited-for) of a revert, so it waits for it. Before, it could give a stale read.
- [A lowering](concurrent-decrements.md#cost) keeps its tickets and accounts in lanes of their own. Before, concurrent decrements could give a wrong quantity.
- A row keeps [the times at which its cart was emptied](late-clear-hides-an-emptying.md). Before, an old deadline could take a later add.

## Fix

None has been tried. Undoing any of the three would bring back a worse bug.

## Tests

These are expected to fail:

- `a_pause_costs_a_read_only_a_round_trip_although_an_owner_dies_meanwhile`
- `a_line_that_is_raised_set_and_lowered_has_at_most_five_runs`
- `a_cart_that_is_emptied_again_and_again_leaves_at_most_forty_bytes`

## Cost

None yet.
