---
topic: Wrong answers
summary: "three leftovers of earlier designs, each now with a test."
---

# Three ways in which a merge left too many units

*2027-01-10. Status: one fixed, two open. Found by an audit of [two](../carried-receipts.md) [entries](../sending-every-line.md) of this journal, and reproduced in the simulator.*

## Joined stamps

**How it showed.** An add was resent through both sides of a split. One side added to that line five times more, two hours later, and both merged the guest: 10 mugs for 8.

**Cause.** A carried receipt is filed under the hour of its write's stamp, and a busy line gives its middle writes a later one's stamp. So the twins had no hour in common.

**Fix.** A write with an idempotency key now gets a timestamp, as a set does, which its receipt keeps. A merge files the receipt under that hour too, held between the line's first stamp and the write's own.
Filing under every hour between those two needs no time. But it could pair an add with an earlier use of its key, and lose it.

**Cost.** One reading of the clock for each such write, and up to five more bytes for its receipt in messages and contexts (not measured). Adds through release 0.4.0 have no time, and can still count twice.

**Test.** `a_resent_add_that_both_sides_merge_counts_once_on_a_line_that_has_been_busy_for_hours`.

## Beyond 2,048 receipts

**Open.** With 2,100 keyed adds after the resent one, it counted twice.

**Attempt.** Without the limit, the test passed with 2,100 and with 9,000. But a replica gives only 8,192 receipts at a time, so that only changes which are left out. Fetching the rest would make the graft, which is one write, as large as the guest's receipts: an hour of a hot cart has millions.
A cure would send the receipts ahead in pages, and the graft last. That was not built.

**Test.** `a_resent_add_that_both_sides_merge_counts_once_before_thousands_of_others`.

## `max` on a debt

**Open.** The shopper has -3 and the guest 2, so `max` sends five units. If a clear beyond a cut has removed the -3, she has 5.

**Attempt.** The graft ended the dots of her line, and sent only the guest's units. The test passed, and so did the other stories of merges. It was not kept.
A graft that ends her own dots leaves no trace, on which deadlines count, and a retry would also end a decrement that she has made since. It needs both mended, and a long random search.

**Test.** `max_leaves_the_guests_quantity_if_a_debt_is_removed_beyond_a_cut`.

## An expiry that lacks a line

The audit also listed [this leftover](feed-told-an-old-end.md#what-is-left). [The epitaph](feed-guessed-how-a-cart-ended.md) has cured it:
`an_expiry_has_every_line_although_no_copy_had_them_all` and the new `an_expiry_comes_again_with_a_line_that_turns_up_from_beyond_a_split` pass.
