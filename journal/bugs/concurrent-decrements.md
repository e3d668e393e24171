---
topic: Saved data is lost, or a node is stuck
---

# Concurrent decrements count as one

*2027-01-05. Status: fixed. Its accounts and excuses were replaced by [tickets that carry their views](../views.md). The proof under "What is left" still holds.*

## How it showed

Three clients that each take one of ten mugs at the same moment leave eight or nine. It needs no fault, and is the same after an `HSET`. In a cut, the
two decrements need not overlap in time.

## Cause

Each lowering ended the same lowest unit of those that it saw (`causal/src/lowering.rs`). Lowering an assigned value was a `set`, and concurrent sets do
not add up.

## Fix

A lowering no longer chooses its units. It takes a **ticket**, which is a dot, for each unit that it takes off, and writes an **account** of the units and
assignments that it saw. A reader gives as many tickets as it can a live unit that they saw, and is shown the rest. That is a maximum matching, found on spans.
Removing a unit from a matching never leaves more units free, so no removal raises a quantity.

- An assigned number stands for that many units of its dot. Concurrent assignments never add up, so a ticket takes from each one that it saw.
- A line whose units are all taken shows 0, and goes when a checkout removes them. Tickets and accounts alone are no line, and keep no key's name.
- What a lowering knowingly takes below zero is **owed**: dots that each count as minus one. They add up, and a removal ends those that it saw.
- A replica may have a ticket and lack its units. A context then leaves the ticket out, since a removal that ended it and not them would raise the quantity.
- A merge of a guest's cart brings only the units that no ticket takes, and what is owed.

An account is a list of entries, each with some tickets and what they saw. A lowering supersedes the accounts that it read and repeats them in its own, so
only concurrent lowerings have one each. Three rules keep the list short:

1. Tickets that use up all that they saw are superseded, together with those units. No other ticket could have gained from them. If they saw an assignment, they become one entry instead.
2. An older entry joins the new one if the new tickets can take every unit that the older did not see. That changes no answer, whatever is removed later.
3. Beyond ten entries, the oldest are joined anyway, and the entry is marked as **joined**.

Rule 3 forgets which tickets saw which units. At first a removal of the oldest units then moved their tickets on to later adds, which were lost: add 10, lower by 9, rise eight times, and a checkout
of the first ten took nine mugs too many. Now each unit that a joined entry has lost **excuses** one of its tickets (`causal/src/excuses.rs`). The line shows what it would if the lowerings had
taken those very units. Tickets that ended with the units, or are left with none, use up excuses first, so that the removal raises nothing. Readers count the excuses anew each time, so
concurrent lowerings have nothing to agree on. A `set` and an expiry excuse tickets as a removal does. Units that lowerings have used up do not, so an account lists them as **spent**.

A read shows expired units as superseded, and tells a lowering which they are (`Moment::lowering`). The lowering keeps the entries that name them, and joins those with no others. Before, it dropped them,
and a late renewal brought the units back without what had been taken from them.

Units, tickets, accounts and what is owed each get a lane of their own, so each is one or two runs for each issuer.

A lowering is still a `set` where the line does not show a sum: beside a concurrent value that is no number, and past the largest number.

Concurrent lowerings that overdraw a line without knowing it stop at zero, where Redis goes below. That follows from the rules that a lowering hides no add and that
no removal raises a quantity. Let three take one each of two mugs, while seven are added. Redis's answer is 6, and a checkout of the first two must leave 7.
So this is by design. `concurrent_lowerings_that_overdraw_a_line_stop_at_zero` shows it, and the recorder's story `lowerings` allows that much and no more.

## Tests

- `concurrent_lowerings_of_added_units_each_take_one` and `concurrent_lowerings_of_an_assigned_value_each_take_one` were expected to fail, and now pass.
  `negative_hincrbys_from_many_clients_at_once_each_take_one` does the same to a real node.
- `crates/causal/tests/lowering_model.rs` holds rows to a model in which each ticket remembers all that it saw. It tries every history of five writes with every
  choice of what each saw, and random ones of up to fifteen. 400,000 of those agreed. In 600,000 more, writes saw others without their past, and no removal raised a
  quantity. That search found one that did at first: a removal ended a ticket whose account had been folded into one that it had not seen.
- The same file holds lines that rise up to sixty times, with old removals and sets and on two sides of a cut, between two bounds: the model, and the model with every ticket on a removed unit that it saw.
  That failed before there were excuses, as did `a_checkout_from_before_many_lowerings_leaves_all_that_was_added_since` and `a_removal_or_set_of_any_age_takes_none_of_the_later_adds`.
- `a_late_renewal_brings_back_a_lowering_that_saw_expired_and_later_units` was expected to fail, and now passes, and a story does the same to nine nodes. `an_expiry_takes_no_later_add_from_a_line_that_keeps_rising` has expiry and rule 3 together.
- The history checker now adds up due lowerings, follows what they leave of an assigned number, and catches a toy store in which they count as one.
  It allows two new things, neither of which can be told from a concurrent history. A removal whose read lacked an add may leave a lowering to take from that add.
  And a lowering that is retried with an idempotency key, which no client's API can send, may take twice before the final copies, and for good if another lowering, a removal or a set may have read them apart.
- Fourteen planted bugs each have a story that catches them.

## Cost

- A lowering asks an issuer for dots, as an add does. That is one more round trip if its coordinator is no owner.
- A line that three issuers raise and lower a million times peaks at 523 bytes, where it had 59, so its test allows 554 where it allowed 199. Its context stays under 200.
  It has five runs for each issuer and one more, where it had four. Each concurrent lowering adds an
  account of 30 to 200 bytes until the next one folds them. Accounts do not count toward the size of a cart.
- Reading such a line decodes its accounts and matches them. With a thousand different accounts that is quadratic at worst.
- A removal that has missed ten rises can leave more than the model does, by as many units as it removes. The lowerings beside it have then taken those, and not later ones.
- Accounts have a shorter format, which pays for the mark, two more entries and what is spent. Old accounts are still read, but their joined entries have no mark.
- Rows have three new kinds of label, which older builds cannot read, and a request for dots says what they are for.

## What is left

A lowering that was made beside more than ten rises is not always exact, and **no line of bounded size can make it so**. Two promises conflict with the bound: concurrent lowerings add up, and a
lowering takes only units that it saw.

Let a line rise *n* times on one side of a cut. Rise *i* adds two units, and has a lowering by one, which comes either before the next add or after it. That makes 2^*n* histories. Take two that first differ
at rise *i*. The other side has read the line just after add *i*, and lowers it by all that it read, which is the same write in both. If lowering *i* came before the next add, it saw only units that the other side takes too,
so the two promises leave one unit more than if it came after. So no two of the histories may leave the same row, and some row has *n* bits.

Cartwheel lets such a lowering count in full, as Redis would: `lowerings_that_overdrew_a_line_long_ago_stop_at_zero` is expected to fail. Now let the other side check out all that it has seen. That must leave every
later add in the history where the tickets had no other units, so it must give the overdraft back. The row cannot tell that history from the other, so there too the checkout raises the quantity:
`an_old_checkout_that_saw_an_old_lowering_raises_no_quantity` is expected to fail. Once the lowering counts in full, the choice is between that and a checkout that loses adds.
Letting it take nothing in both histories would avoid either, and lose a lowering that overdrew nothing.

The same histories show that an old removal or `set` cannot be exact. Let the other side remove what it read after add *i*. If lowering *i* came before the next add, it saw only removed units and takes nothing, and otherwise it
takes one. So again no two histories may leave the same row. A bounded line must either take a later add or undo a lowering, and Cartwheel undoes at most one for each unit that is removed. It can then pick a lowering that never saw those units,
if entries from two sides of a cut were joined: `an_old_set_undoes_no_lowering_that_never_saw_its_units` is expected to fail. The proof says that some histories must be wrong, and not that this one must.
A concurrent `set` is like an old one, since its number takes the place of a rival's that the oldest lowerings may have used up: `a_set_that_missed_another_and_many_rises_undoes_no_lowering` is expected to fail.

The proof does not cover these two, which are expected to fail too.

- `a_side_that_drains_units_between_many_sets_undoes_no_lowering_of_the_other`. An account keeps two spans of spent dots in each run of superseded ones, or every `set` beside a lowering could add one for good. If sets have left more gaps,
  and a joined entry has missed one, the older spent dots excuse tickets. The excuses stay all the same. Without them any old checkout of a rising line loses adds.
- `an_old_removal_after_an_old_set_raises_no_quantity`. An old `set` leaves an excuse that no ticket can use. An old removal then leaves a ticket with no unit, which uses that excuse and not one of the removal's. Those all go
  to a later joined entry, and the quantity rises. A row does not say which of two units ended first.

Other seeds than the fixed one can meet such cases in the model. Of 24,000 histories, half of them with extra sets and removals, one did, by joining entries from two sides.
With three entries in place of ten, 8 of 70,000 did: seven in that way, and one by a removal that raised the quantity.

## Attempts that failed

These three were worked out by hand, and not built.

- **Settle the oldest entries**, by superseding their tickets with the oldest units, on the word of a quorum. A lowering on the small side of the cut then finds its units gone, and is lost, which is the first bug again.
  Settling on the newest units is exact, but leaves two runs in the row for each rise.
- **One entry, which every lowering widens to all that it saw.** Add 10, lower by 9, add 5, lower by 1, and then check out with a read of the first 10. That leaves
  nothing, where 4 of the 5 must stay. It is now a planted bug.
- **End the lowest units as before, and move a ticket on only when two have taken the same.** A removal that buries one of the two accounts lets the other ticket
  fall back on a dead unit, and the quantity rises.

One was built, for `an_old_removal_after_an_old_set_raises_no_quantity`. Tickets that are gone or have no unit first used up the excuses that the later joined entry shares, and left the `set`'s unused. That test
passed, and so did the other stories. But an entry can lack a unit for two reasons: it had ended, or it was added across a cut. In the second case the entry needs every excuse that it has, and without them takes later adds.
Of 288 such histories 120 lost adds, where none does now, so the change was dropped. `an_old_removal_of_units_that_two_sides_have_used_up_takes_no_later_add` is one of them. A fix needs accounts to say what had ended when an entry was joined.

One was built for `a_set_that_missed_another_and_many_rises_undoes_no_lowering`, which the proof does not settle, since its `set` has read nothing. A joined entry noted how many of its tickets could find no added unit, and its number
excused only that many. That test passed. Of 2,500 random histories with extra sets, 218 came closer to the model, but 5 lost an add. A lowering from the other side of a cut can take those added units later, and the tickets then need
the number after all. `an_old_set_beside_an_old_lowering_takes_no_later_add` is such a history. A lost add is worse than an undone lowering, so the change was dropped. Accounts that had both numbers might do better, and were not built.

One was built for `a_side_that_drains_units_between_many_sets_undoes_no_lowering_of_the_other`. An account joined its oldest spans of spent dots, gaps and all, where it now forgets them. That test passed, and 20,000 random histories
showed no change. But the units that sets had replaced in those gaps then passed for spent, and excused nothing. `sets_between_units_that_a_side_drains_take_no_later_add_from_the_other` lost eight adds for good, so the change was dropped.
An account of bounded size must misname some dots of such a run, and only calling them replaced loses no add.

The model refuted four versions of the excuses. Excusing exact entries too made a lowering take more than its amount. Counting only the joined entry's own ended tickets let a removal raise the quantity. So did forgetting the number of
an assignment that had ended. And joining entries that had missed a concurrent `set` changed what the line showed.

## Independent attack

It found five faults. Each is fixed, with a test that failed before.

- **A lowering that lost to a removal kept the item's name on disk**, against the promise of erasure. A store now buries a field in which nothing is live but lowerings whose
  units have all ended. `lowerings_that_lose_to_a_removal_leave_no_name_on_any_owner`.
- **Expiry could hide a lowering and not its units**, if the owners' notes had only the lowering. Four mugs became five. `a_lowering_does_not_expire_without_the_units_that_it_saw`.
- **Expiry could hide the units and not their lowering.** The next cart's first lowering then dropped it, and a late renewal brought the units back whole. A lowering is now hidden
  exactly when all that it saw is. `a_late_renewal_brings_back_a_line_with_its_lowerings`.
- **A retried merge of a guest's cart could bring a mug too many**, once the line had been below zero. One attempt paid what was owed with units and took the debt back, and a later one
  could not bring it again. What is owed is now always brought. `a_merge_that_is_retried_after_lowerings_brings_what_the_guest_has_left` tries 33,614 histories.
- **Two equal sets with one timestamp showed as lowered though the lowering saw only one**, so that a removal raised the quantity. `a_lowering_takes_nothing_from_an_equal_set_that_it_did_not_see`.

Rows with made-up accounts, overlapping roles and the largest counters made nothing panic: `no_account_makes_a_reader_panic_or_write_a_bad_row`. Only nodes make accounts, and a
client can cause no more of them than it has lowerings in flight. HTTP's lists of values and the export go by what lowerings have left.

Two checks were looser than they had to be. The limit on a busy line's bytes was 700, and is now what the format needs. The checker let a retried lowering count twice for good, and now
holds the final copies to counting it once, unless another write may have read them apart. The simulator's ledger lets a lowering's own tickets and account, and no other dots, be buried as they arrive.

A second attack, on those fixes, found that two were incomplete. Each test failed before its fix.

- **A retried merge could still lose a unit, or bring one too many, if the guest's line had been *set* below zero.** Attempts paid for the negative number with different units. It now
  comes along as units that are owed, so it adds to the shopper's quantity as a positive number does. Before, a line that was still below zero became a rival to the shopper's own set.
  `a_merge_that_is_retried_brings_what_is_left_of_a_line_that_was_set_below_zero`.
- **Equal sets with one timestamp and neighbouring dots** are one run in a row, and a lowering that saw either took from both. `a_lowering_takes_nothing_from_an_equal_set_with_the_next_dot`.

A third attack was on the excuses. The model had exempted two faults, by skipping a check in every history that had two sets, or a set and a cut. Those exemptions are gone. Other seeds found two more faults. Each test failed before its fix.

- **A side that drained a line and set it undid the other side's lowerings**, since used-up units looked like replaced ones. Accounts now list them. `a_side_that_drains_and_sets_a_line_undoes_no_lowering_of_the_other`.
- **An old removal beside two concurrent sets raised the quantity.** Tickets were taken to have units of the set that was not counted. `an_old_removal_beside_two_concurrent_sets_raises_no_quantity`.
- **A removed set excused its number twice**, if entries were joined before and after a concurrent one. `a_removed_set_excuses_no_more_lowerings_than_its_number`.
- **A lowering with a fresh read could take nothing.** Excuses went to joined entries in their order, which it changed. They now go first to tickets that have no unit. `a_lowering_of_a_line_with_several_joined_entries_takes_its_amount`.

The proof under "What is left" is sound. The README had claimed more: that no bounded line could avoid both of the faults that follow from it.

## The three faults of unknown cause

A search with more sets had left three histories that failed. They were shrunk, and the search was run again with three entries in place of ten, which meets such faults in far shorter histories. Each test failed before its fix.

- **Spent dots were forgotten** beyond two spans in each lane, though live or unseen dots lay between them. Such a gap costs the row a run anyway, so the limit is now for each run of superseded dots.
  `a_set_beside_cuts_and_old_lowerings_undoes_no_lowering` and `a_side_that_drains_scattered_units_and_sets_the_line_undoes_no_lowering_of_the_other`.
- **A lowering dropped ended units that an excuse still depended on**, since it looked at the excuses of all assignments together, and not of the one that was shown. `a_lowering_after_many_old_sets_and_removals_takes_just_its_amount`.
- **Entries that had missed a rival `set`, and entries that had seen it, were together excused more than the larger number**, once that was removed. Every number is now first taken to be gone, and the one that is counted
  takes back the excuses of tickets that saw it. `several_old_removals_beside_two_concurrent_sets_raise_no_quantity`.
- **A folding changed the excuses** in three more ways, so that a lowering with a fresh read took another amount. It gave an exact entry the mark of a joined one with the same units. A ticket that two accounts list
  was in one entry for its excuse, and in the other for its unit. And among overdrawn entries, it changed which went without. The three tests begin with `a_lowering_that_folds`.

Two versions of the third fix failed. Taking the better of two matchings, with and without the entries that saw the rival, let a removal of added units raise the quantity. Excusing only what the counted number could not cover
let the joining of later entries change what the line showed.

## Independent attack on those fixes

- **A lowering could take one more than it answered**, if its read had accounts from before and after a removal or `set`, and lacked that write. A ticket that both listed was in one entry for a reader, and in the other
  for the folding. Now both choose alike whenever a line has two accounts. About one seed in a thousand of `no_removal_raises_a_quantity_whatever_it_has_missed` met this, which a fixed seed had hidden.
  `a_lowering_that_folds_accounts_from_before_and_after_a_removal_takes_its_amount` failed before. Only the two properties of lines that keep rising have a fixed seed, as they had before.
- Six real nodes answered 28,800 commands as a model of Redis does: `HINCRBY` both ways, also three at once, `HSET`, `HDEL`, checkouts, merges and expiry. The build with the previous format of accounts served the first 4,800.
- 2,500 histories of 120 writes, with reads up to four writes old or one cut of up to ten, showed just what the model does. Where the small side started with no copy, 5 of 1,583 showed more. The three that were traced had the concurrent `set` under "What is left".
- With nine issuers and reads up to four writes old, a line levels off at 2 KB and its context at 220 bytes. With three it is about 1 KB and 90 bytes. Accounts with damaged bytes made nothing panic.
