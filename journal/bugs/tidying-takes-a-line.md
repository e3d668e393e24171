---
topic: Saved data is lost, or a node is stuck
summary: "a removal saved its time, and now nothing is taken back."
---

# Tidying a guest's cart took the shopper's line

*2027-01-09. Status: superseded, since [a merge takes nothing back](../taking-nothing-back.md). Found by independent testing by a model, of suspected losses.*

## How it showed

After a login, the shop removed one of the guest's lines, with `w=1` or beyond a cut. The correction took that line from the shopper.

## Cause

A removal that did not meet the merge counted as earlier. [Without clocks no store can tell](../edits-after-a-merge.md#what-no-store-can-tell), and we had chosen the loss.

## Options

| Option | Verdict |
|---|---|
| Save the merge's last write on a majority | Kept, but 1 of 30 lines was still lost with `w=1` |
| Follow only a removal that is flagged as degraded | Not built. It cures `w=1`, and no cut |
| Follow no removal | Not built. Removed lines would come back after every split |
| A record for each removal | Not built. Each would leave a dead dot for good |
| Date every removal | Not built. It would also cover the start of a cut, but every edited cart and its contexts would grow |
| **Date those that may not meet a merge** | Chosen |

## Fix

A write that removes a line, and leaves others, saves its time if its W is no majority, if an owner is late, or if it turns out degraded (`causal/src/moves/dates.rs`).
A correction leaves alone each line whose date is not before the merge. A date is a dead run as long as the time, in one of 16 lanes that is chosen by the line's name. Dates are written from level 12 on.

A clock can so only keep a line that was taken before. One that is fast keeps a removed line, and one that is slow loses what was always lost.
There is no margin, since the merge's time is taken two writes before its answer. A home first took dates for other homes' writes when it recounted an add, which a story of turns caught.

New quantities had dates too at first. That was wrong: a guest who set 2 mugs to 3 between two attempts at her login got 5 (`a_quantity_that_is_set_between_the_logins_on_two_sides_replaces_the_old`).

## A date for every removal

A removal on the large side had no date until its node found the owner late. So it still took a line from a login on the small side in a cut's first seconds: 4 of 6 real carts.

Every other removal now saves its date too, in one lane for the whole cart. That costs 8 bytes where sixteen lanes would cost 130, and a deleted cart stays within its 40 (`a_deleted_cart_leaves_at_most_forty_bytes_with_its_date`: 38).
Only a merge that was degraded or missed an owner heeds this date, since it cannot say which line went. At first it then kept every line, and independent testing by a model got 7 mugs from a guest who had set 2 to 5.
The date now spares neither a line that was set, nor one with its own date from the ten minutes before the merge (`a_later_removal_of_another_line_stops_no_correction`).

## What remains

- A clock that is behind the merge's makes a later removal look earlier.
- A merge's record is made before its last two writes. If a cut begins just then, the record does not say that it missed an owner.
- A removal with no date of its own is not followed if a later one shares the cart's (`a_removal_as_a_cut_begins_is_followed_despite_a_later_one`, expected to fail). Before, both were followed. A retried removal is dated anew.
- A removal as a cut begins still takes the shopper's line if another in its lane was dated in those ten minutes.
- A new quantity or a decrement beyond a cut counts as earlier.

Three cures were built, and undone:

| Attempt | Meant for | What failed |
|---|---|---|
| A removal must be 2 s older than the merge | The slow clock, whose test then passes | Three stories with right clocks got a removed line back, such as `a_merge_follows_a_removal_that_has_waited_out_a_short_cut` |
| Every merge heeds the cart's date | A cut during the last two writes | A removed line stays, with no fault (`a_line_that_is_removed_out_of_turn_does_not_stay_in_the_other_cart`) |
| Every removal has its date in its line's lane | The removal as a cut begins, whose test then passes | The same. And a second lane would take a deleted cart past its 40 bytes |

We kept the date for the whole cart, since the old bug was the worse. That lost the shopper's line after one removal as a cut began. The new one needs two removals, and leaves her a line too many.

## Cost

About 8 bytes for each lane in use, so at most some 130, for good, in the row and the contexts of a cart that was so edited. A degraded write may take one more local round. A later removal of a line that shares a lane keeps a removed line with the shopper.

## Tests

`a_removal_with_w_1_before_the_merge_has_arrived_takes_nothing_from_the_shopper`, `a_removal_beyond_a_cut_is_followed_only_if_it_came_before_the_login` and
`a_removal_on_the_large_side_takes_nothing_from_an_earlier_login_on_the_small`. The start of a cut has `a_removal_through_a_node_that_has_yet_to_notice_a_cut_takes_nothing_from_the_shopper`.
The expected failure is `a_removal_after_the_login_takes_nothing_although_its_clock_is_behind`.
