---
topic: Saved data is lost, or a node is stuck
summary: "a write that empties a cart now says when."
---

# A deadline from before a delete took later adds

*2027-01-05. Status: fixed, and superseded by [stamps](../stamps.md).*

## How it showed

The recorder found it, after [the first fix](deadline-of-another-write.md). On the small side of a cut a cart got a line and a deadline. On the large side it was deleted and used again, and `TTL` said -1.
After the heal the new line expired at that deadline, in 20 carts of 20. `testing/recorder/stories SEED emptied` repeats that.

## Cause

The `DEL` could not see the first line, so that line kept its deadline alive. The owners then noted the new line as having come before the deadline. Nothing said that the cart had been emptied in between.

## Fix

A Redis command that deletes a key, or removes its last line, says when, by the two clocks of its read. A deadline that was given before that time, and passes after it, takes only what was seen under it before then.
The time is kept as a run of dead dots in a lane of its own. So it needs no dot from an issuer, and keeps no name on disk. It first merged to the latest, [which could lose an add](late-clear-hides-an-emptying.md).

A clear with a context makes no read. So a cart's context says when it was read, by the coordinator's clock, kept within 3 s of what two clocks have agreed on. A write that
removes every line of its context records that time. One clock is enough, because a time that is too late can only keep lines. The time of the clear itself would not do:
with no fault, a deadline that was given between the read and the clear would stop counting.

## Tests

`a_deadline_that_a_clear_with_a_context_could_not_see_takes_no_later_add`, `a_clear_with_an_old_context_leaves_a_later_deadline_over_later_adds`,
`a_deadline_that_a_delete_could_not_see_is_not_the_next_carts`, `a_deadline_that_a_delete_could_not_see_takes_no_line_from_after_that_delete` and `a_delete_from_before_or_after_a_spell_spares_none_of_its_lines`.

## Cost

A key that Redis has deleted keeps about 8 bytes more, for good. `DEL` of a key that was never written is now a write, which leaves a deleted key's few bytes and needs W nodes.
So does a cart that is emptied with a context. A cart's context is eight characters longer, and differs from one read to the next. Older contexts are still accepted.

## What is left

A deadline that reached no second clock has no time to compare, nor has a `DEL` or a read that reached none. A read whose node's clock is behind may be dated up to a second or so too early.

## Independent attack

- **With no fault, a key could lose its deadline.** `SET … EX` raced with a `DEL` and outlived it. `TTL` showed the deadline, but `SET … KEEPTTL` then dropped it, in 13 keys of 50 on nine real nodes, and now in 0 of 51.
  A write whose read shows such a deadline now counts as seen before the delete: `a_write_that_is_shown_a_deadline_which_raced_with_a_delete_comes_under_it` failed before that.
  An add that made no read still ended such a deadline, until [its coordinator read for it](line-outlives-its-cart.md).
- About 6,900 random sequences of deletes, writes, deadlines and transactions, through nine nodes with clocks up to 0, 12 and 300 ms out, all had the deadline and the end that a model of Redis gave.
- By reading: a merge sends the guest's dead dots only back to the guest, and `weight`, `gaps` and pages take the new run as they take any other.
- The time takes 7 bytes by its encoding. A cleared cart was measured at 28 without it, and an expired one at 33, so they come to 35 and 40.
- **With no fault, a removal with an old context can end a deadline.** The context has one line, others are added, and that line is removed. The cart was never empty, but counts as emptied when it was read.
  The later lines are kept. That has [since been fixed](line-outlives-its-cart.md) by a read. Leaving out the time when the context has a deadline would let an unseen renewal take later adds again, which is worse.
- **A fix for that lost data, and was undone.** It kept every line that a sighting with no time covers under the deadline. But an updated context still names a deadline that its own removal has ended,
  so with no fault a client that emptied its cart, filled it and removed a line lost the rest at the old deadline. So did an edit across a cut from a clear, whose records look just like those of the case above.
  `an_edit_with_an_updated_context_brings_no_deadline_back_to_an_emptied_cart` and `an_edit_that_could_not_see_a_clear_puts_no_later_add_under_the_old_deadline` fail with that fix.
