---
topic: Testing
summary: "stories pick traffic by meaning, and fail if their fault never happened. Before, two thirds passed with their messages renamed."
---

# Stories pick traffic by meaning, and fail if their fault never happened

*2027-01-08. Status: current.*

**Decision.** A story sees *items*, which are single messages, and asks what they mean. One exhaustive match, in
`protocol/src/meanings.rs`, gives each kind of message its meanings. Each rule, count and question must match something before its
cluster is dropped, unless the story says that it need not.

## The problem

286 of 771 stories picked messages by comparing strings. With seven kinds renamed, 145 of the 218 stories that named them still
passed, on a cluster in which nothing had gone wrong. Nearly every message was about to be replaced.

## Options

1. **Typed kinds alone.** Deleting a kind stops its stories compiling, but then hundreds must be rewritten at each step. A kind that is
   still there, and no longer sent, goes unnoticed. Kept for the stories that are about one message.
2. **A rule must match.** Too weak alone: `store or background` goes on matching background work after `store` has gone.
3. **Each question must get a yes too**, at each place in the source. That catches one dead clause in a live rule, and a dead exception
   such as `!item.asks_witness()`.
4. **Asking for a meaning that no kind has is a failure**, even in a rule that may match nothing.

We use all four. The experiment took every meaning away from `store`, `stored`, `read`, `found`, `allocate`, `allocated` and `mend`.
The first experiment's seven were not recorded, and these are named by 232 stories.

| Checks | Fail | Pass |
|---|--:|--:|
| None: only the stories' own assertions | at least 67 | at most 165 |
| 2 and 3 | 185 | 47 |
| With 4 | 200 | 32 |
| With 4 inside `may_bring_rows` too | 230 of 230 | 0 |

Two of the stories were no longer there under their names for the last run. Of the 47, 40 held exactly the same items as before, so
they had not relied on those kinds. Giving a kind another name in the metrics now changes no story at all.

**The conversion changed almost no run.** We compared the hash of every message and disk batch of each story, before and after.
Two listing stories differ, since `carries_rows` also holds handoffs. So does one storm that is expected to fail, which was not traced.
All 463 planted bugs were still caught.

## What it exposed

95 stories failed at first, many only because we had first claimed of every rule that it held the write itself. We read each of the other
places. They were precautions against a repair or a sweep that might get in first, checks that something is *not* sent, and two
rules that did nothing. None was a story whose main fault had failed to happen. About 40 rules and 40 questions now say that they may
match nothing, beside about 290 rules that must.

## Luck

Any change of timing draws each story's luck again. `scripts/luck 10` ran 745 stories under ten other seeds, and passed over 57 slow
ones. None lost a write. We made the set-up of about twenty certain: most had a precaution that matched by chance, or a message in
flight that gave a revert away. These still need luck.

| Story | Of 10 | What happens |
|---|--:|---|
| `a_read_that_is_under_way_at_a_heal_does_not_keep_the_votes_of_replaced_owners` | 1 | **A strict read shows a removed item.** Now a known defect |
| `a_read_heeds_the_marks_of_owners_that_catch_up_while_it_waits` | 2 | The read is refused |
| `a_coordinator_that_has_stopped_voting_meanwhile_asks_another_owner_again` | 1 | The read is refused |
| `an_owner_waits_until_it_has_what_only_another_owner_and_a_dead_fallback_had` | 4 | It awaits at most one peer, and lacks the row. Not traced |
| `a_busy_line_of_a_large_cart_costs_a_few_bytes_an_add_and_reports_its_quantity` | 3 | An add sends about 4,670 bytes, which is over the limit |
| `a_line_that_goes_up_and_down_does_not_grow_its_row` | 1 | The row is over its limit |
| `reads_keep_away_from_an_owner_that_is_working_through_a_queue` | 2 | A read asks that owner |
| `an_owner_whose_reads_hang_tells_coordinators_not_to_wait_for_it` | 1 | It takes 40.4 ms |
| Two stories of a member that `dies_during_a_long_pause` | 1 each | A request takes over 700 ms |
| `a_wiped_owner_does_not_vouch_for_having_met_no_twin` | 1 | Set-up: records are delivered |
| `a_lowering_that_saw_both_twins_shows_on_a_replica_that_has_only_one` | 1 | Set-up: the wrong twin counts |
| Five stories that begin with `leased_only_from_b` | 1 | Set-up: the first read is not local |
| `a_strict_read_at_once_finds_a_holder_that_reaches_no_owner` | 1 | Its known bug does not show |

Five stories of revocation failed too, under one to four seeds, before orders were signed. They have not been tried since.

Planted bugs need luck as well, so one that is missed is tried under 16 more seeds. It is caught only if the same seed passes without it.
A rule that the bug keeps from matching does not count as catching it.

## Wrong guesses

- *`leased_only_from_b` fails because the holder has yet to give up on the owner that is cut off.* Waiting for that made it fail under
  3 seeds of 13, so the change was dropped.
- *Background work can be told from a message's kind.* A glance travels as gossip, and a question about revocations may travel on a
  stream. So those two meanings go by the class of traffic.
