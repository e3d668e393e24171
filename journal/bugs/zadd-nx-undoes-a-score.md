---
topic: Saved data is lost, or a node is stuck
---

# `ZADD NX` undid a saved score

*2027-01-09. Status: fixed.*

## How it showed

Independent testing by a model, of the Redis types, found it. A member had the score 1. In a split, one side gave it 5, and both then sent `ZADD NX` for it. After the heal it had 1 again.

## Cause

A `ZADD NX` that finds its member writes the score again, so that the member outlives a concurrent `ZREM`. It wrote that as *kept*, which yields to any score that is *given*,
and with its own time. So it replaced the given 5 by a kept 5, and the other side's later kept 1 won.

## Fix

`keep` in `commands/src/sorted_sets.rs` writes a given score again as given, with the time that it had (`Change::Rank`). A new score gets a time after that of the one that it replaces, even by a slow clock.

## Tests

`adds_with_nx_on_both_sides_leave_the_latest_score` and `an_add_with_nx_moves_no_score_ahead_of_a_concurrent_one_or_behind_it`.

## Cost

A time that is over a minute ahead is not passed on, since one wrong clock would then rank the member's scores for good. Such a score is kept as before.

## A score of 0

Independent testing by a model, of the clients, found a second case. `ZINCRBY` gave a member 7. In a split, one side sent `ZREM` and the other `ZADD NX`, and the member stayed with a score of 0.
`keep` wrote only the assigned part of the score again, and the removal took the increments.

To write the sum would count the increments twice where nobody removes them. So `keep` stores the sum behind the assigned part, and it counts only while the member has no increment.
The next `ZINCRBY` makes it the assigned part. That costs 8 bytes, and begins once the upgrade from 0.2.0 is finished, since that release would read such a score as 0.
If a third write adds to the score at the same time, the removed increments stay removed.

The test is `a_member_that_an_add_with_nx_saves_from_a_removal_keeps_what_was_added_to_its_score`.
