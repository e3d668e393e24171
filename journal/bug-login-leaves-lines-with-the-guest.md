# With an owner down, a login leaves lines with the guest

*2027-01-09. Status: fixed for an owner that is down, open for the small side of a split. Found by independent testing by a model, of the core.*

## How it showed

One of three nodes was stopped. A strict merge with `max` got 200, not degraded. The shopper checked out, and her next login brought the mugs back: 24 carts of 24. `plain` does the same.

## Cause

Those terms count on the shopper's own line, which the silent owner may have removed. So the guest's [stays where it is](bug-move-leaves-a-line-in-neither-cart.md), and the next merge finds it there.
The answer went only by the merge's reads and writes, which had their quorums.

## Fix

A merge answers `degraded` if a line that it had claimed is still the guest's after its last write (`Merged::has_left_lines`). It sends the same messages as before.
`a_merge_that_leaves_a_line_with_the_guest_says_that_it_is_degraded` fails without that. `max_on_the_large_side_leaves_the_guest_its_line_once_the_cut_is_noticed` had demanded the old answer.

The rest came later. Each of these tests had been an expected failure.

- A strict merge withdraws its claim, and is refused (`a_strict_merge_leaves_no_line_with_the_guest`).
- The receipt names the dots that stayed, so a retry is degraded while any of them is live (`the_retry_of_a_merge_that_left_a_line_says_that_it_is_degraded`).
- The next merge drops a leftover that the shopper has had (`the_next_login_brings_back_nothing_that_was_merged_with_an_owner_down`, and `testing/sim/tests/traps/merge_leftovers.rs`).

The last must tell a removal that the first merge missed from one that came after it. If a majority showed the line, only a write to a minority can have been missed. A degraded one leaves a flag, and one with a low W now leaves a date.
So the first merge notes which of the shopper's dots it counted on, under a hash of those marks. The next drops the leftover if the dots have ended and the marks are the same (`causal/src/claim/leftovers.rs`). No clock decides.
It does not if those dots have moved on, or if another merge has counted on the leftover itself: the line would then be in neither cart.

## Options

These were weighed on paper.

| Option | Why not |
|---|---|
| Move the line whenever a majority shows the shopper's | An owner that is down cannot be told from one beyond a cut, so the loss would be back |
| Leave a superseded dot in the shopper's line, which only a later removal can end | A copy without that line, such as a fallback's, buries the dot as a trace |
| [Bring all units, with tickets](bug-move-leaves-a-line-in-neither-cart.md#what-remains) | It cannot carry details or `plain` fields |

## Cost

More logins are degraded. That needs no fault if another merge is moving the shopper's line, or if a retry leaves a half-moved line that she has removed.
A strict login with `max` or `plain` and a shared line fails for as long as one of the three owners of that cart is away.
The guest's row keeps about three dead runs for each line that stayed. A cart that is edited with a low W keeps 8 more bytes. Dropping leftovers takes up to six more rounds. All but the refusal and the receipt need level 12.

## What remains

- After a merge on the small side, an earlier removal on the large has no mark, so nothing is noted (`the_next_login_brings_back_nothing_that_was_merged_on_the_small_side`, expected to fail).
- Any new mark in the shopper's row leaves the doubt, as does an old flag on her line. A line that she has only lowered is raised again.
- The strict retry of a merge that stopped halfway still answers `degraded` if the shopper has removed her copy, or if her line is under another merge's claim. A refusal could last for good.
