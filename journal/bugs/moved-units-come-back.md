---
topic: Saved data is lost, or a node is stuck
---

# After a revert, a saved decrement is undone where its units have moved

*2027-01-06. Status: fixed by [tickets that carry their views](../views.md). It needed a node that is [reverted together with its witness](revert-loses-a-write.md).*

## How it showed

A separate check of the causal rows found it with real processes. Three mugs are added, and lowered to none. A data center is put back to memory snapshots, and an add of tvs gets the mugs' dots. The two meet in two
data centers, while the third is cut off, adds five mugs and lowers them by one. After the heal a strict read has seven mugs, where four is right. That was so in 20 carts of 20 in each of two runs, and in none without the revert.

## Cause

The second lowering supersedes the three used-up mugs and their tickets (`Books::folding`), by the old dots. Elsewhere the mugs have moved. When the copies merge, the tickets end. The old dots stay marked as issued twice, and
nothing ends the new ones, so the mugs count again.

## Attempts that failed

Each makes the test pass, and each loses a saved add that is kept without it. A superseded dot says in which line it ended, but not which write it was.

- **Where a dot that is superseded in a line meets the same dot as issued twice, supersede what it has moved to** as a unit or a ticket of that line. But both writes may be in that line. The next `set` after a `set` then ends
  an add that it never saw: `an_add_that_has_moved_outlives_the_set_that_had_its_dot` fails. It made no difference to do so whether or not the row had the new dots.
- **Do so only if the row shows that the other write is in another line.** That passes the test above, and cured all ten wrong endings in the check's 30,000 histories of adds and lowerings. But an alias ends a retried write's dots
  alike, so the end of one mug can spread through the twins of a tv to the old dot of another mug. `an_add_that_has_moved_outlives_an_old_dot_that_was_superseded_through_a_twin` fails, and takes only one revert.

The second would have traded this bug for a rarer one that loses an add, and was dropped. An account that said which units it had used up might do, since accounts follow what has moved. That is a new format, and was not tried.
No proof says that a fix is impossible.

## Test

`units_that_were_used_up_stay_so_although_they_have_moved` is expected to fail.
