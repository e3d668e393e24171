---
topic: Wrong answers
summary: "its answers now say so. Dropping them at the next login lost lines."
---

# With an owner down, a login leaves lines with the guest

*2027-01-09. Status: fixed from level 13, where [a merge sends every line](../sending-every-line.md). Found by independent testing by a model, of the core.*

## How it showed

One of three nodes was stopped. A strict merge with `max` got 200, not degraded. The shopper checked out, and her next login brought the mugs back: 24 carts of 24. `plain` does the same.

## Cause

Those terms count on the shopper's own line, which the silent owner may have removed. So the guest's [stays where it is](move-leaves-a-line-in-neither-cart.md), and the next merge finds it there.
The answer went only by the merge's reads and writes, which had their quorums.

## Fix

A merge answers `degraded` if a line that it had claimed is still the guest's after its last write (`Merged::has_left_lines`). It sends the same messages as before.
`a_merge_that_leaves_a_line_with_the_guest_says_that_it_is_degraded` fails without that. `max_on_the_large_side_leaves_the_guest_its_line_once_the_cut_is_noticed` had demanded the old answer.

The rest came later. Each of these tests had been an expected failure.

- A strict merge withdraws its claim, and is refused (`a_strict_merge_leaves_no_line_with_the_guest`).
- The receipt names the dots that stayed, so a retry is degraded while any of them is live (`the_retry_of_a_merge_that_left_a_line_says_that_it_is_degraded`).

## A cure that lost lines

Commit `d60adc66` had the next merge drop a line that the shopper had had. That must tell a removal which the first merge missed from one that came after it.
We believed that every write which a majority misses leaves a mark: a degraded one its flag, and one with a low W a new date. So the line was dropped if the shopper's had ended and her row had no new mark. The test passed.

Independent testing by a model then found the line in neither cart, in two ways. A removal that gets a 503 beyond a cut is kept, and has no flag: 48 carts of 48. And a later `w=1` removal's date covers a missed one's: 10 of 10.
A safe cure needs proof that a removal came after the merge, and not the absence of a mark. We undid it, since a loss is worse than the old bug.

## Options

These were weighed on paper.

| Option | Why not |
|---|---|
| Move the line whenever a majority shows the shopper's | An owner that is down cannot be told from one beyond a cut, so the loss would be back |
| Leave a superseded dot in the shopper's line, which only a later removal can end | A copy without that line, such as a fallback's, buries the dot as a trace |
| [Bring all units, with tickets](move-leaves-a-line-in-neither-cart.md#what-remains) | It cannot carry details or `plain` fields |

## Cost

More logins are degraded. That needs no fault if another merge is moving the shopper's line, or if a retry leaves a half-moved line that she has removed.
A strict login with `max` or `plain` and a shared line fails for as long as one of the three owners of that cart is away.
The guest's row keeps a dead run for each line that stayed.

## What remains

- The next login still brings the line (`the_next_login_brings_back_nothing_that_was_merged_with_an_owner_down`, expected to fail).
- The strict retry of a merge that stopped halfway still answers `degraded` if the shopper has removed her copy, or if her line is under another merge's claim. A refusal could last for good.
