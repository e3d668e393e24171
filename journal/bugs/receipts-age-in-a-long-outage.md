---
topic: Wrong answers
---

# A bought item came back after an outage of a night

*2027-01-09. Status: fixed, within a bound.*

**Found by** independent testing by a model, of the core.

**How it showed.** One side of a cut took keyed adds, and lost power. The shoppers retried on the other side, and checked out. Seven hours later the first side came back, and so did the items.

**Cause.** Receipts aged by running time alone, so the two attempts were no longer known to be one.

**Fix.** While any member has been unheard for half an hour, receipts age sixteen times more slowly. That covers an absence of about 40 hours. **The cost:** up to sixteen times the space for receipts until the member is back or removed. `cartwheel_receipt_ageing_put_off_total` shows it. To keep them until every member is back would have no bound.
A full disk at first aged as usual, to gain room. But it takes no new receipts, and those that it dropped were the ones needed. So it ages slowly too.

Nodes that run on empty disks are heard, and independent testing by a model showed the item coming back after eight hours of that. Receipts now also age slowly while volumes are awaited, which is when W went together.
To do so for every single disk that is replaced would cost that space for two days each time, since a disk that is only unmounted looks like one that is lost.

**What is left:** [a longer absence](../../docs/known-issues.md#a-retried-add-can-count-twice-after-two-days), or one disk that returns after three hours with the only copy of an attempt.

**Test.** `an_attempt_that_turns_up_after_a_night_brings_no_bought_item_back`, `an_attempt_that_turns_up_after_a_night_of_full_disks_brings_no_bought_item_back` and `an_attempt_on_volumes_that_are_mounted_after_a_night_brings_no_bought_item_back`
