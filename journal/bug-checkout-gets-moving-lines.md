# A checkout got lines that a merge was moving

*2027-01-09. Status: mostly fixed. Found by the simulator's search of merges, and then on real nodes.*

## How it showed

With no fault, a `take` in one data center and a merge in another both got a cart's lines, which stayed in the order and in the other cart. Four runs of the stories `terms`, `later` and `crossing` had 22 findings, all of this kind.

## Cause

[Turns](bug-requests-race-with-a-merge.md) hold only within a data center, and not until a retry. A checkout ignored claims, and even removed them. Corrections took it for a shop's tidying, which [takes nothing back](emptied-guests.md).

## Fix

- A `take` that reads a claim on its lines reads again, for up to 0.75 s. A claim shows three rounds before its merge's last read, so nearly every race ends here.
- If it then goes ahead, it leaves the claim, and notes the claimed dots as sold (`causal/src/moves/sales.rs`). The merge's retry, or its correction, takes those from the other cart.
- One that was too slow to see a claim leaves only its record. The sweep notes the sale from that before it closes the move, unless a split has flagged those dots.
- If another attempt at the checkout saw the line moved and got nothing, a sold line is put back. It would otherwise be nowhere.

To refuse such a checkout, or pass over claimed lines, would make them unsellable after a merge that is never retried.

## Cost

A checkout beside a merge takes up to 0.75 s longer, with a read every 20 ms. The claim of a merge that is never retried now outlasts a checkout. Sales are noted from level 12, since 0.2.0 would not put a line back.

## What is left

The other cart shows the lines until the retry or the sweep, and they can be sold again meanwhile (`a_checkout_gets_no_line_that_a_merge_is_moving`, expected to fail). A checkout whose write comes after the move is closed is not followed.
To exclude both, every checkout would have to claim its lines as a merge does, for four more rounds.

## Tests

`a_line_that_a_checkout_gets_out_of_turn_does_not_stay_in_the_other_cart`, `a_merges_retry_takes_back_what_a_checkout_has_got_meanwhile` and `a_moved_line_is_put_back_if_its_sale_takes_it_from_the_other_cart`.

Four runs with the fix added the stories `login` and `shop`. Those with no fault, with restarts and with all faults found nothing, in 87,000 requests. The one with cuts had eight findings, each in a split and of a known kind.
Four were merges' retries that took a later line, two were resent adds that showed twice after the heal, and one was a checkout that a degraded merge missed. In the last, `plain` on one side and a sum on the other each brought a resent add.
