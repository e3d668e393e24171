---
topic: Saved data is lost, or a node is stuck
summary: "they get a birth that no earlier deadline is for."
---

# Adds expired although they came after the deadline, on a machine that started with a slow clock

*2027-01-09. Status: fixed. Found by a model, in independent testing of the core. Release 0.2.0 has it too.*

## How it showed

A machine with two nodes started while it was cut off, with its clock an hour slow. It confirmed adds to carts that had expired. All 30 were gone after the heal. With a second machine on its side, none was.

## Cause

A line is stamped with its home's time. A slow clock is corrected by pongs, by the replicas' confirmations, or by counting on from when the node was last sure. This machine had none of those, and stamped by its clock all the same.

## Fix

A node has a **lone clock** if it has not been sure of the time since it started, has had no pong from another machine for 10 s, and no answer from one for 0.5 s. It then gives its lines a birth that no clock reaches, and the write's review keeps that (`expiry/lone_clock.rs`).
No deadline is for that birth unless its writer saw it. Rows and messages keep their forms, and no reader's rule changes. Strings lost nothing in the runs, and keep their usual birth.

On real processes, 0 of 30 adds are now lost. So are 0 of 24 adds, `w=1` adds and `HSET`s in a second script, where all 24 were.

## What was rejected

These were reasoned, and not built.

- **Store the last sure time.** The node cannot tell how long it was down, and the deadline passed meanwhile.
- **Stamp just after the copy's deadline.** A fallback has no copy, and an owner may have missed a renewal.
- **Put the time of the write far ahead.** The order of lines and the dates of details go by that time.
- **Amend the birth in the review.** It takes another round, and older lines of that birth can follow the amendment.
- **Refuse the write.** W nodes are in reach.

## Cost

A node cannot tell that its lone clock is right. So its lines outlive the cart's present deadline even if they came in time, and so do the lines that are added after them. The next deadline that sees them takes them all. Independent testing showed that with right clocks, in 8 carts of 8. We kept the fix, since a late line is better than a lost one.
The rescue of details compares births, as it does after a fast clock. So at first such an add lost its price to a checkout on the other side, in 20 carts of 20. The rescue now takes that birth for an unknown one. Details that were given under it may pass for a later cart's, which was not run.

## Tests

`adds_after_the_deadline_stay_although_their_machine_started_in_a_cut_with_a_slow_clock` fails without the fix. `a_unit_that_one_clock_stamped_keeps_its_price_through_a_checkout_beyond_the_cut` fails without the change to the rescue. The other stories in `lone_clocks.rs` show and bound the cost.
