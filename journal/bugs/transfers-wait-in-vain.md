---
topic: Tests and examples
summary: "a slow question, a late move, a full disk or two dead members."
---

# Exports and imports waited for what could not come

*2027-01-09. Status: fixed.*

**Found by** independent testing by a model, of the core and of the operator's tools. The first two came from running `an_export_does_not_wait_for_moves_in_two_data_centers` on crowded cores, where it failed once in eight runs and otherwise took 136 to 389 s.

| How it showed | Cause | Fix |
|---|---|---|
| In a move, an export failed after 20 s, with two settled members waiting for each other | A question says how long ago the wait began. One that travelled for longer than the first made the round seem older than that. No new round begins while the old one follows a move | The first question comes 0.5 s after the moment |
| An export waited for a whole move | It looked for newcomers once, and a join had yet to begin moving | It looks again after every ten questions |
| One full disk of six stopped every export and import | The member answers, so it was not away, but it can pull nothing | Full members count as away, unless too many would then be. The complaint then names them |
| With two of three members dead, an export failed after 129 s and named nobody | Owners of everything hold no hints, so the wait was skipped, and each read was repeated for two minutes | The wait is skipped only if R owners are up. It fails after 20 s, and names the rest |

The first two causes were found by reading, after the stalls had been repeated on five processes. Since the fix that test has passed 20 runs on crowded cores, in at most 68 s.

**Wrong guesses.** That the joiners were spinning, and that a fence held the round up. Planning a move of 8,000 partitions is merely costly, so the test now has cores to itself, as all do that keep one busy.

**Cost.** A transfer that must wait takes 0.5 s longer, and fetches an overview about once a second. A write at `w=1` that only a full member has is missed, as for a dead one.
If two of three members are down, a transfer that is starting waits 20 s for them, where it waited 120.

**What is left.** A question that is over 0.5 s slower than the first still counts for nothing. Naming the round in the question would be exact, and needs a new field between nodes.
Members that die after the wait are still not named, and the transfer fails only after two minutes.

**Tests.** `a_round_counts_although_later_questions_take_longer_than_the_first`, `an_export_does_not_wait_for_a_move_that_begins_just_after_it`,
`a_transfer_does_without_a_full_member_only_if_it_could_without_a_dead_one` and `an_export_names_two_dead_members_of_three`.
