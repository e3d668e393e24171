---
topic: Saved data is lost, or a node is stuck
summary: "a row keeps every time of emptying, or a stretch that has it."
---

# A late clear hid that a cart had been emptied in time

*2027-01-05. Status: fixed, and superseded by [stamps](../stamps.md).*

## How it showed

A cart expires on the large side of a cut, is cleared, and gets a hat. The small side had renewed it. After the heal that renewal passes, and a quorum read rightly shows the hat.
Then the clear is sent again, with its old context, and the hat is gone. This came with [looks](line-outlives-its-cart.md), and was found by reading them.

## Cause

The hat was spared only by the [time of the first emptying](deadline-from-before-a-delete.md). Such times merged to the latest, so a later emptying made the row forget it.

## Fix

Each emptying is now a dead dot of its own, so a merge forgets none (`expiry/emptyings.rs`). To bound the row, a writer fills the gaps between its own and those that it has read, and the cart
counts as emptied throughout. It leaves a gap in which a deadline that it knows of was given. So with no fault the filling changes nothing, and with one it can only spare lines.

This replaces three rules: a second time for writers who knew of an expiry, the time in a lapse, and an exception for degraded looks.

## Tests

- `a_late_delete_that_sees_nothing_does_not_hide_one_that_was_in_time` was expected to fail, and now passes.
- `no_series_of_deletes_hides_one_that_was_in_time` tries 128 series of deletes around a deadline that they cannot see.
- `a_clear_after_the_deadline_does_not_hide_that_the_cart_was_emptied_before_it` has a planted bug. `a_clear_whose_look_is_degraded_does_not_hide_that_the_cart_was_emptied_in_time` is the same in a cut.
- `deletes_that_know_of_an_expiry_bring_none_of_its_lines_back` and `clears_with_contexts_keep_a_cart_small` guard the filling.

## Cost

A key that has been emptied twice or more keeps the first time too, which is up to 5 bytes more. Emptyings that did not see each other take a run each, until the next one that sees them.
Rows and lapses in the old forms are still read.

## What is left

A side that cannot see a deadline knows of an emptying from before it, and empties the cart after it. That takes a cut that lasts from before the deadline was given until after it has passed. The cart then counts as emptied in time, and lines that the deadline had not seen
stay, or come back. `deletes_from_before_and_after_an_unseen_deadline_spare_none_of_its_lines` is expected to fail.

More runs would only raise the number of deletes that it takes. A deadline may turn up for any stretch of the past, so an exact row must say of every stretch whether the cart was emptied in it.
That is the whole set of times, which grows with every delete. A bounded row must err, and this one errs towards keeping.

## Attempts that failed

The first fix saved the time in the lapse, which a read writes before it shows an expiry. A late delete that arrived before any such read still lost the add.

Leaving the last gap open as well would make it take two late deletes to keep a line too long. That was built, but the second run broke the limit on a row's runs in
`nor_does_a_coordinator_that_is_cut_off_from_the_owners`.

## Independent attack

On three real nodes with no fault, 300 random histories of 45 steps gave the same answers, lines and deadlines before and after the fix. They mixed adds, `DEL`, `HDEL`, transactions, deadlines that passed or were moved,
and clears and removals with fresh, old and updated contexts. Over 150 rounds of each way to empty a cart, with no deadline, a running one and a past one, no context grew by more than 20 characters,
except by [what merges always left](../grafts.md). Nothing was found.
