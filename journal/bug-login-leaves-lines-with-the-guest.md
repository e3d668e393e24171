# With an owner down, a login leaves lines with the guest

*2027-01-09. Status: open, though the answer now says so. Found by independent testing by a model, of the core.*

## How it showed

One of three nodes was stopped. A strict merge with `max` got 200, not degraded. The shopper checked out, and her next login brought the mugs back: 24 carts of 24. `plain` does the same.

## Cause

Those terms count on the shopper's own line, which the silent owner may have removed. So the guest's [stays where it is](bug-move-leaves-a-line-in-neither-cart.md), and the next merge finds it there.
The answer went only by the merge's reads and writes, which had their quorums.

## What is done

A merge answers `degraded` if a line that it had claimed is still the guest's after its last write (`Merged::has_left_lines`). It sends the same messages as before.
`a_merge_that_leaves_a_line_with_the_guest_says_that_it_is_degraded` fails without that. `max_on_the_large_side_leaves_the_guest_its_line_once_the_cut_is_noticed` had demanded the old answer.

## Cost

More logins are degraded. That needs no fault if another merge is moving the shopper's line, or if a retry leaves a half-moved line that she has removed.

## What remains

No cure of these has been tried, since each changes what a merge writes. Their tests are expected to fail.

- The next login still brings the line (`the_next_login_brings_back_nothing_that_was_merged_with_an_owner_down`). The guest's row would have to record which dots the merge counted on, and a correction finish the move once every owner has answered.
- A retry with the same idempotency key claims nothing, and so is not degraded (`the_retry_of_a_merge_that_left_a_line_says_that_it_is_degraded`). The receipt would have to say that lines were left.
- A strict merge answers `degraded`, where it should be refused (`a_strict_merge_leaves_no_line_with_the_guest`). It would have to withdraw its claim, and such logins would fail for as long as one owner is down.
