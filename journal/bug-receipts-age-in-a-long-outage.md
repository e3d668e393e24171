# A bought item came back after an outage of a night

*2027-01-09. Status: partly fixed.*

**Found by** independent testing by a model, of the core.

**How it showed.** One side of a cut took keyed adds, and lost power. The shoppers retried on the other side, and checked out. Seven hours later the first side came back, and so did the items.

**Cause.** Receipts aged by running time alone, so the two attempts were no longer known to be one.

**Fix.** While any member has been unheard for half an hour, receipts age sixteen times more slowly. That covers an absence of about 40 hours. **The cost:** up to sixteen times the space for receipts until the member is back or removed, unless the disk is full. `cartwheel_receipt_ageing_put_off_total` shows it. To keep them until every member is back would have no bound.
**What is left:** a longer absence, or a disk that is away while its node runs on an empty one. Independent testing by a model, of the core, showed that after eight hours. Until it returns, such a disk looks like any that was lost.

**Test.** `an_attempt_that_turns_up_after_a_night_brings_no_bought_item_back`
