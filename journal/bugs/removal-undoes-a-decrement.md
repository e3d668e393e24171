---
topic: Saved data is lost, or a node is stuck
---

# A removal undid a decrement that it had not seen

*2027-01-05. Status: fixed, in the end by [tickets that carry their views](../views.md).*

## How it showed

Seed 4500000020553, at 6e7e64a. A line was set to 4 and lowered by 2. A second lowering was saved on fallbacks, where a degraded read found nothing else of the line. A clear with that context reached the owners first,
and they showed 4 again. Had the second lowering never been saved, that would have been for good.

## Cause

A [lowering](concurrent-decrements.md) supersedes the accounts that it read, and repeats them in its own. A context leaves out an account whose units the read lacked, so that a removal spares it.
But it kept the superseded account. So the removal ended the old account, and did not bring the new one. The first lowering's tickets then took nothing.

## Fix

A context that leaves out an account also leaves out what is superseded in that line. Beside an assignment, a superseded dot may be an older value, whose end the removal must pass on. So an account now lists
the accounts that it has replaced, and those that they had, among what is **spent**. Beside an assignment the context leaves out only that.

A search that gave a removal from any part of a history to an earlier copy found another way. The context left out units that later lowerings had used up, and kept a live account that had taken from them.
Such an account is now left out too. That search failed 91 of 150,000 histories before, and fails 3.

## Tests

- `a_removal_that_sees_only_a_later_lowering_does_not_undo_an_earlier_one`, with a planted bug.
- `a_removal_that_sees_a_set_and_only_a_later_lowering_does_not_undo_an_earlier_one` was expected to fail, and now passes. It is also a story, with a planted bug.
- `a_removal_that_spares_earlier_accounts_still_ends_what_a_set_replaced` and `a_removal_that_spares_used_up_units_spares_the_lowerings_that_took_them` failed before.

## Cost

Such a removal does not pass on the end of units that lowerings had used up. Without an assignment, nor does it of those that an expiry had hidden. A copy that has those units and none of the lowerings shows them until it gets one.

Making a context decodes each account twice. The longer lists took the busiest line's peak from 554 bytes to 645, so accounts have a shorter format, and it is now 523. Old accounts are still read, and name fewer of those that they replaced.

## What is left

An account keeps two spans of what is spent in each run of superseded dots, since every `set` beside a lowering could otherwise add one for good. After two such gaps the oldest accounts are no longer named, and the
removal ends them as before. `a_removal_from_a_partial_copy_undoes_no_lowering_from_before_several_concurrent_sets` is expected to fail. Each dot of such a run may be an account, which the removal must spare,
or an old value, which it must end. A row of bounded size cannot say that of every dot.

Two fixes were built and dropped. Each joined the oldest spans of what is spent, gaps and all, and each passed that test. They were tried on 8,000 histories of up to 80 writes from two sides, one of which often sets the line. A removal whose
read lacked the first add was given to every earlier copy. It undoes a lowering on some copy in 260 of them, and leaves a replaced value in none.

- Joining in every lane undid no lowering, but left a replaced value in 11. It also [loses adds for good](concurrent-decrements.md#attempts-that-failed).
- Joining only in the lanes of the accounts that are replaced undid a lowering in 42, and left a replaced value in 9. A lane whose last dot is superseded is used again for anything in its line, so its gaps are not all accounts.

In the three histories that the search still fails, a lowering had seen an earlier removal, and dropped the tickets whose units that one had ended. The copy lacked the earlier removal, and shows
those units whole until it comes. The lowering does that by itself, with no removal from a partial copy: it is [an edit that shows before its cause](edit-shows-before-its-cause.md).

## Independent attack

When dots that were issued twice move, an account that names them is replaced by one that names the new dots. That one did not list the old as spent, so beside an assignment a removal ended the old account and
spared the new. It now does: `a_removal_that_spares_a_moved_account_spares_the_one_that_it_replaced` failed before.

If the tickets or the account had moved themselves, the removal still ended their old dots and spared the new, since a context counts all dots that were issued twice as dead. A copy that had not moved
them lacked the lowering until it got the moved ones.

One fix was built and dropped: a context that leaves out an account left out all dots that were issued twice. A removal of any line whose units had moved then left them on such a copy.

The row does not say whose an old dot was, but it can work out where each would have moved as a ticket or a unit of a line. And an account that moves now lists its old dot as spent. So a context leaves out just the old dots of what
it spares, and has them as [burials](request-seen-in-part.md) in every other line (`Row::sparing_old_dots`). `a_removal_that_spares_moved_tickets_spares_them_where_they_have_not_moved` and
`old_dots_are_spared_only_in_the_line_whose_lowering_is_spared` failed before. So does `a_removal_from_a_partial_copy_does_the_same_whether_or_not_its_dots_have_moved`. In a search of 200,000 such histories,
8,375 removals did something else for the move, and none does now.

Only a read that lacks an add, and has a lowering of it whose dots were issued twice, pays for this. Its context has four more bytes for each line. If the other write's line has been removed altogether, a clear with that context
does not repeat that removal, so a copy that has missed both it and the move shows the line until it gets one of them.
