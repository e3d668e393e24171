---
topic: Saved data is lost, or a node is stuck
summary: "the removal's date tells it from a new line. [So did an add just ahead of one](add-beside-a-removal-loses-its-details.md) (fixed)."
---

# A unit that a removal could not see loses its line's details

*2027-01-09. Status: superseded by [turns](../details-take-turns.md). Found by a model's reading of the manual.*

## How it showed

A mug is added with no details, beyond a split or in a race, while a checkout removes the first mug and its price. The second mug stays, with no price.

## Cause

A removal spares details only for the units that its own read finds.

## Options

We weighed three cures, and later built the first.

- A replica could put the details back if a removal leaves it a unit. But a unit that was added after the removal may arrive first, and would get the old price. That needs the time of every removal, emptyings included.
- Each add could save the details again. That is a read for every add, and a copy of up to 16 KiB.
- Removed details could stay hidden until the horizon has passed. Every checked-out cart would then keep its name for the length of an outage.

## Fix

From level 12, every removal of details [saves its date](tidying-takes-a-line.md#a-date-for-every-removal). If a merge of two copies leaves a line with no details, and one of them had both those and a unit from before that date,
the store keeps the details under derived dots, with a reprieve for that unit (`Row::rescuing_details`). Repair spreads them. Details that a merge has moved, or that belong to an earlier cart, are not rescued.

A unit that was added after the removal gets none, even if its side of a split still showed them. One server would answer the same. To rescue those too, we would have to know what the unit's issuer showed,
and an issuer that lags would then bring a removed gift note back with no fault at all.

## Cost

The date takes 8 bytes for good. A read can show the unit without its details until it meets a copy that has rescued them. Clocks decide what came first, so one that is wrong can lose the details as before, or keep them for a unit that overtook their removal.

## What remains

Independent testing by a model found that the fix can rescue too much, in 4 of 4 carts each. A cart has only its latest date, so a retried or further removal makes a later unit look earlier. And a dead dot does not say that its details had been replaced first.
Either way the unit gets the details that its side showed when it was added.

The retry is cured. A removal of details reads the cart anyway, and saves no date if all that it ends is dead already (`the_retry_of_a_removal_gives_no_later_unit_the_old_price`).

So is most of the further removal. One that is degraded, finds an owner late or has `w=1` dates the details themselves, in one of 32 lanes by their name, and that date outranks the cart's.
`a_unit_that_is_added_beyond_a_cut_after_a_removal_never_has_the_old_price` and `a_later_checkout_of_another_line_changes_nothing_for_a_unit_beyond_a_cut` failed before.
Lanes by dot would tell two prices of one line apart, but would miss a retried write's twin, and so lose details.

That costs 8 bytes a lane for good, so at most some 260. A cart of three priced lines that is checked out in an outage leaves 57 bytes, where 40 are promised
(`a_cart_that_is_checked_out_in_an_outage_leaves_at_most_forty_bytes`, expected to fail). We chose the right answer over the size. In a clear, an item whose name has 24 bytes or more
takes a lane too, since a context has only its hash. A clear that turns out degraded takes one more round.

Three cases are left. Both removals come before the split is noticed, and so share the cart's date. Or their lines share a lane. Those need a date for every removal, kept for good.
Or the details had been replaced (`a_unit_beyond_a_cut_never_has_a_price_that_was_replaced`, expected to fail). The right ones are then erased from every disk, so the answer was wrong before the fix too: no details.

We kept the fix, since the old bug was the worse: it lost saved details in any race, with no fault. This one needs a split, and gives a unit the details that its shopper was shown.

## Tests

`a_unit_that_was_out_of_a_checkouts_reach_keeps_its_price` was a test of bare rows, which have no times, and is now a story of the simulator.
It failed without the fix, as did `a_unit_that_overtakes_a_removal_has_the_price_only_if_it_was_added_before`.
