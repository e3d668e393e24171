---
topic: Hangs, crashes and refusals
---

# Moves in two data centers stopped scans, and any move held up exports

*2027-01-09. Status: fixed for scans, and for exports while every member is up.*

**Found by** a model's review of the change that brought [caretakers](../caretakers.md).

**How it showed.** While two owners of a partition were moving in, `SCAN` and listings were refused. An export waited for the whole of any move.

**Cause.** Only a read asked for caretakers and counted them. And an export's [round of settling](export-omits-carts.md) has every owner sync from the others, which for a newcomer is the move itself.

**Fix.** The poll that reads and listings share now does both. A replica's vote is for the first partition of a page, and its list ends at the first in which that vote would not hold.
That also mends two mistakes beside it, which have no test of their own: a holder had no vote unless it had one in every partition of the page, and a cover of the first partition counted as a cover of all.

An export no longer waits for a member that is moving in, if every member is up and only owners hold degraded writes. Each such write is then on W owners, and a read hears R owners even if it counts their caretakers.

**What failed.** The first version skipped the round altogether. That would have missed a write at `w=1` that only a fallback had, so the members that are not moving in still settle among themselves.

**What is left.** With a member away, a degraded write may have one copy in reach, and two caretakers can make a quorum without it. An import must also find its own unanswered writes, which have no holder. Both still wait for moves.
A cure would have the round bring rows to caretakers, and was not built.

**Cost.** Pages are shorter where caretakers are needed, since each ends where the caretaker changes. In two moves at once, an export [could miss a write at `w=1`](export-omits-carts.md#a-cart-that-gains-and-loses-and-a-write-that-only-a-new-owner-has).

**Tests.** `joins_in_several_data_centers_stop_no_listing`, `leaves_in_several_data_centers_stop_no_listing` and `an_export_does_not_wait_for_moves_in_two_data_centers`.
`a_listing_is_degraded_but_whole_while_one_owner_is_new_and_another_is_down` now demands a full answer first, and restarts the caretaker before it makes its old demands.
