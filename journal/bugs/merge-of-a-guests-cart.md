---
topic: Wrong answers
summary: "a merge now reads every owner, and claims the lines first."
---

# Merging a guest's cart revived, doubled and dropped lines

*2027-01-05. Status: fixed. A merge no longer reads every owner, but is [corrected afterwards](../correcting-merges.md).*

## How it showed

A merge whose read was stale brought back what the guest had removed, counted a line again if its quantity was changed meanwhile, or cleared details that
it had not moved. With no fault, two merges at once moved one line into two carts, and a merge that was repeated with its idempotency key moved what the
guest had added since.

## Cause

A merge made a change that cannot be undone on the word of one read, which might lack writes, and wrote down nothing of what it was doing. So no
other attempt could tell that lines were on their way, where to, or that a login had finished. [Grafts](../grafts.md) made only the same dots in the same cart count once.

## Fix

The guest's row now keeps the books, and the rules are one state machine, `causal/src/claim.rs`.

- **Every read is a strict read of all the guest's owners.** A majority is not enough: a removal that was saved beyond a cut is on one owner alone.
- **An attempt saves a claim on the lines, and reads again** before it moves them. It gives way to a claim for another cart.
- **A retry settles the claims of attempts that stopped.** It takes back from the shopper what the guest has removed or replaced since.
- **The last write clears only what was moved.** It leaves dead dots that say that those lines were moved and not removed, and one for the idempotency key.
  Being dead, they outlast a `DEL`, and keep no name on the disk.

[One limit remains](merge-misses-or-blocks.md). A degraded write whose every copy is out of reach is missed, [as by every read](reads-miss-degraded-writes.md), and counts as made after the merge.
That entry also tells how attempts for two shoppers agree on a winner.

## Tests

`causal/tests/merges.rs` is a model. It tries every order of the steps of two or three attempts and the guest's edits, and stops the attempts in every state. On real nodes:

- `a_merge_in_a_cut_does_not_bring_back_what_the_guest_removed`
- `a_merge_beside_a_cut_does_not_bring_back_what_the_guest_removed_beyond_it`
- `merges_on_both_sides_of_a_cut_count_a_line_once`
- `a_merge_in_a_cut_keeps_the_details_that_it_has_not_seen`
- `a_guests_line_is_merged_into_only_one_cart`
- `merges_that_race_for_two_carts_move_each_line_into_one_at_most`
- `a_merge_that_is_retried_with_its_key_leaves_what_the_guest_has_added_since`
- `a_retry_finishes_an_attempt_that_stopped_though_the_guest_has_changed`
- `a_retry_after_a_crash_follows_what_the_guest_has_set_and_removed`

## Cost

- A merge is refused while any owner of the guest's cart is out of reach. With one node of 600 down, that is 1 merge in 200. With a data center cut off, it is all of them.
- It takes three reads and three writes, where it took two of each. Two of the reads wait for the farthest owner.
- The guest's row keeps 10 to 19 bytes for a merge of four lines, and about 10 for each attempt and each key. A merge with a key writes that much even for a guest who has no cart.

## Attempts that failed

On paper, we tried to keep merging on a majority, and to correct the shopper's cart when a missed removal turns up. But a removal leaves only dead dots, and so does the merge's own clearing.
If the clearing were told apart, a shop that cleared the guest's cart after the login, with an older context, would look the same as that removal. The correction would then empty the shopper's cart.

## Independent attack

The model was given twins with edits of the guest's, and lines that expiry has hidden. Twins held. Hidden lines did not: if the guest added the same item again after an attempt had stopped,
the retry took the hidden line for a replaced one. It took that line back from the shopper and ended it in the guest's cart, so a late renewal could not save it. An attempt is now told which
dots are hidden. `a_hidden_line_is_not_taken_back_when_the_guest_adds_the_same_item_again` shows it, in the model only: on real nodes the claim is usually hidden with its lines.

Merges on real nodes from and into carts that had expired, and from one at the limit on size, were right. The two limits and the growth of the guest's row now have tests that are expected to fail.
