# A late clear hid that a cart had been emptied in time

*2027-01-05. Status: fixed, but for a delete that sees nothing and comes before any read.*

## How it showed

A cart expires on the large side of a cut, is cleared, and gets a hat. The small side had renewed it. After the heal that renewal passes, and a quorum read rightly shows the hat.
Then the clear is sent again, with its old context, and the hat is gone. This came with [looks](bug-line-outlives-its-cart.md), and was found by reading them.

## Cause

The hat was spared only by the [time of the first emptying](bug-deadline-from-before-a-delete.md). Such times merge to the latest. A row keeps two, for writers who know of an expiry and for those who do not,
but here both writers knew of one. The look moved the second clear's time to just after the deadline, so the first was forgotten.

## Fix

The lapse, which a read saves before it shows an expiry, now says when the cart had been emptied. No later emptying changes that.
A degraded look saves no lapse, so it leaves the clear's time alone if it sees such an emptying.

## Tests

`a_clear_after_the_deadline_does_not_hide_that_the_cart_was_emptied_before_it` and `a_clear_whose_look_is_degraded_does_not_hide_that_the_cart_was_emptied_in_time`, each with a planted bug.

## Cost

A lapse is one byte longer, or seven for such a cart. The old form is still read.

## What is left

A delete after the deadline that sees neither it nor the hat can still hide the first, if it arrives before any lapse is saved. `a_late_delete_that_sees_nothing_does_not_hide_one_that_was_in_time` is expected to fail.
Its row is that of a cart which only the late delete emptied, and `a_delete_from_before_or_after_a_spell_spares_none_of_its_lines` demands that the hat expires there. So no rule about these rows passes both.
A row could keep more times of emptying, or any late delete could spare such lines. Neither has been tried.
