---
topic: Wrong answers
summary: "attempts now agree on a winner. A missed removal was thought to have no cure."
---

# A merge can miss a removal, or be refused for good

*2027-01-05. Status: the refusal is fixed. A missed removal is now [taken back](../correcting-merges.md).*

## How it showed

The three nodes that own no copy of a guest's cart were cut off, and the guest removed a mug through them. A merge on the owners' side then gave the shopper the mug, for good.

In the model, attempts for two shoppers each saved a claim and stopped. Every retry of either was refused.

## Cause

A merge [reads every owner](merge-of-a-guests-cart.md), and no owner knows of a write that only fallbacks have.

Of two attempts with a claim at most one can have gone ahead, but the guest's row does not say which. It may be only paused, and write later.

## Fix

**The refusal.** Attempts now agree on a winner in the guest's row, as in Disk Paxos (`causal/src/claim.rs`). A claim is first proposed with a ballot, and is accepted after another read. Only an accepted claim can have gone ahead,
and not if another cart's was accepted over it. So the cart with the highest accepted claim can always finish, and if there is none, any cart can.

A claim in the old format is never outbid. Nor is one that has taken the place of 32 claims of attempts that stopped. Such a one can still be blocked, by a rival whose acceptance lands at that very moment and who then stops.

**The removal.** Reads now [find degraded writes](reads-miss-degraded-writes.md) on fallbacks in reach, and so does a merge. In the test none is in reach, and no owner has been told of the write, so it fails as before.

No merge can be exact there unless merges stop whenever two machines are down. Take two runs in which W members that own no copy are silent. In one they are dead. In the other they are cut off, and the guest removes
the mug through them, which [B3](../../testing/recorder/promise-list.md) says must be saved. The merge's side has received the same messages in both, so it either moves the mug in both, or refuses in both. To refuse, it would have to hear from all members but
W - 1 at every login, and two dead machines of 600 would stop all merges. That is [the first thing that no store can do](../../docs/impossible.md).

Nor can the removal follow its graft after the heal. Take two more runs, in which the fallbacks are cut off and are sent the same removal, with the same context. In one it is sent just before the merge. In the other it is sent
just after the merge was confirmed, by a shop that tidies the guest's cart away. Every node receives the same messages in the same order in both, and clocks that may differ by a moment cannot tell them apart. So the shopper's mug goes in both or stays in
both. In the second run it is a saved line of hers, which nobody has removed from her cart, and [D46](../../testing/recorder/promise-list.md) says that a merge loses no unit. A line that is kept is the lesser harm.

## Tests

- `merges_for_two_shoppers_that_both_stopped_can_be_finished`
- `whatever_the_guest_does_meanwhile_each_line_ends_up_once_in_one_cart`, which no longer excuses two attempts that have stopped
- `of_three_attempts_for_two_shoppers_one_moves_each_unit`
- `no_number_of_failed_attempts_lets_another_shopper_have_what_they_moved`
- `a_removal_that_reaches_the_guests_cart_after_a_merge_takes_nothing_from_the_shopper`
- `a_merge_follows_a_removal_that_only_fallbacks_have` is expected to fail.

## Cost

A merge that has lines to move makes one more write and one more read of the guest's cart.

## Attempts that failed

The first two were on paper.

- A merge could ask every node that may be a fallback. Any node may be one, and of 600 one is always down, so no merge would succeed.
- A retry could give way for good, by ending the graft's dots in its own shopper's cart and withdrawing that cart's claims. But an attempt that was only paused would
  then save a graft that brings nothing, and clear the guest's cart. The lines would be lost.
- A late removal was made to follow its graft, in `claim.rs`. The merge kept its claim and only superseded the guest's dots, so that the next merge could see them die and take their graft back. It did take it back, and just as well when the
  guest's line was removed after the login: `a_removal_that_reaches_the_guests_cart_after_a_merge_takes_nothing_from_the_shopper` found the shopper with no mugs. Six other tests of the model failed too, which were not looked into. To follow without a further merge,
  the guest's row would also have to keep the shopper's name.

## Independent attack

The ballots were checked on paper against claims that overlap in part, withdrawals and paused attempts. No way was found to move a line twice.
The claim that takes the place of 32 has no ballot, so a stopped rival that one of them had outbid counted again, and both carts were refused for good.
One claim now stays for each such rival. `a_rival_that_was_outbid_stays_so_after_any_number_of_failed_attempts` fails without that.

## A race in the test that is expected to fail

`a_merge_follows_a_removal_that_only_fallbacks_have` cut six nodes into three and three. Half of a cluster answers no strict read once it has noticed the cut, so the test reached its wrong answer only
if the merge came first. In 4 of 24 runs on a busy machine the merge was refused instead. It now cuts off two fallbacks, and asserts the same.
