---
topic: Saved data is lost, or a node is stuck
summary: "it now takes only what its writer saw, or what surely came in time."
---

# A lifetime that was counted late took later adds

*2027-01-05. Status: fixed.*

## How it showed

`features` with seed 410115, at `a316d8b`, lost a saved add. A data center was cut off, with one node paused and another's clock 2 s fast. A cart there was given 50 ms to live.
3.6 s later it got a new line, which on Redis would have begun a new cart. After the heal that line was gone.

## Cause

The write that gave the lifetime found no two clocks that agreed, so it stored the lifetime alone. The first sweep after the heal began to count it. The cart then expired like any other, with every
line that two owners had by then, from either side of the cut. The simulator's checker allows such a deadline to pass at any time, and so never objected.

## Fix

Such a deadline takes only the lines that its writer saw or made. Neither the owners' notes nor a write's own time can show that a line came before the lifetime had ended, since nothing says when it began
(`Spell::surely_lasts_until` in `expiry/timeline.rs`). They count again once the cart is given a deadline that has a time.

## Tests

- `a_lifetime_that_is_counted_late_takes_no_write_made_after_it_should_have_ended` lost both of its adds before the fix.
- `a_lifetime_that_is_counted_late_takes_only_what_its_writer_saw` covers writes that read first, and a cart that was emptied meanwhile.
- `a_dating_that_turns_up_after_the_expiry_brings_no_line_back` relied on such a line being taken. It now writes the lapse that hides the line itself, and also checks that the deadline does not move.

## Cost

Lines that are added after such a lifetime was given [outlive their cart](line-outlives-its-cart.md), even if they were in time, unless the deadline is set again. So does a string that is changed with `KEEPTTL`.
`an_add_expires_with_a_lifetime_that_only_one_clock_saw_begin` is expected to fail. No format changes.

## Attempts that failed

On paper: spare only the lines that the cart has when the counting begins. A hint can arrive after that, and a line that is added after it can still be past the lifetime.

## Independent attack

We read the rules for a way to lose an add beside a timed deadline, an emptying or a string, and for a sweep that never ends, and found none. With right clocks, lifetimes got their time beside one or two paused owners, and over links
that were 1.5 s slow. But [one wrong clock and one slow owner](third-clock-is-late.md) were enough to leave one without, which is fixed.

The rule also spared too much: a login that was changed with `KEEPTTL` never expired, however much of its lifetime was left. A lifetime's `since` had truly come when it was given, so it lasted at least its length from then.
It now also takes the writes whose own time is no later than that (`Lifetime::earliest_end`), as `a_login_whose_lifetime_is_counted_late_expires_if_it_was_surely_changed_in_time` shows. That does not help a writer that had one clock.

`a_dating_that_turns_up_after_the_expiry_brings_no_line_back` still fails if a late dating may move a deadline that has lapsed.

A second reading found that `earliest_end` can take a late add only if `since` is in the future, which needs both of the writer's clocks to be fast. Two fast clocks that agree end a cart early in any case.
