---
topic: Testing
summary: "a review of which are less strict, and whether the design allows it."
---

# The tests that changed with the data path

*2027-01-08. Status: current. The verdicts are model-labelled, by a model that wrote none of the changes.*

**Decision.** Each assertion, limit and rule of a checker that changed between `258473e3` and `9758e19d` was read against the design. This entry lists those that are less strict.
Three assertions of promises had been loosened or reversed, and are back as expected failures. The rules for stale reads became stricter, and no rule for a lost write changed.

## Not allowed by the design

| Change | Verdict |
|---|---|
| `a_merge_follows_a_removal_that_a_later_clear_repeats` was reversed. Other tests gained a second line, so that a removal empties no cart | The design takes back whatever the guest had removed. [The departure](emptied-guests.md) is deliberate, but was no known issue. Restored |
| `split_merges` lets ended lines stay after an emptying, and all of them if a lane shares a shadow. Its property of lowerings runs only on guests that are never emptied | The same departure. The excuse for shared shadows has since gone, and a property checks lowerings beside emptyings |
| Its ledger excuses `has_lost_its_rival`, and every removal once a retried add has ended | Both lose a line, and have expected failures. The second excuse is wider than its bug |
| After a long pause, the first read gets 1.8 s, not 0.7 | A pause may cost a round trip, whoever else is down. Restored |
| After one, an add with a quantity gets 2 s, not 0.7, in two stories | Likewise. Restored for the dead member, and not for the slow witness |
| `a_removal_ends_the_older_versions_…` waits 2 s for a wiped node | It steps round a late write, which has an expected failure |
| `owners_refuse_the_dots_…` allows a collision after the heal | A saved line can now be lost. It has an expected failure |
| The search passes with a late write under each seed of `late-seeds.txt`, where it allowed none | A regression, and in the known issues. All else is still checked. But a script rewrites the list, and nothing caps its length or the lateness |
| A planted bug may be marked `uncaught` | Its rule then has no test. In the known issues |
| A rejoin may send 6.3 times what changed | An expected failure with the old limit. Nothing would notice if that grew further |
| `a_node_that_is_cut_off_comes_to_refuse_writes_…` first reads, to start the silences | Without that it missed its limit under one seed of 16. Now in the known issues |

## Allowed, but the checker gives more than it must

Where the 2 s and a right answer collide, the design prefers the answer.

| Rule | What it lets through |
|---|---|
| `announcing.rs` counts the 2 s afresh at each further fault | The design's figure for one such fault is 3.3 s, and this allows 4, and more for a series. It does not ask whether that member had already acknowledged |
| It adds up to four round trips of a slow member | The design has no figure for this. The wait is the node's own word, though the cap is the true link's |
| Both go by the key, and take every `w=1` write for short | A full write is excused by another's short one |
| W nodes must stay healthy until the extended time | If one fails in the extension, the write has no bound at all |
| `lease_waits.rs` adds up to 1.06 s | The design allows 2 s as a lessee falls silent. No expected failure shows it. Now in the known issues |
| `MissedUntilLinkIsMeasured` excuses three slow round trips | The design gives the news 2 s. It has expected failures, and is narrower than what it replaced |

## Allowed

- A cut-off side's first reads, in storms and in `only_the_first_read_waits_…`, and a lone reverted node's write get 1.8 or 2 s. That is the wait for silence.
- Hints are awaited for 2 s, not 1, and a dead lessee for 1,120 ms, not 700.
- Writes past a hung disk get 78 and 65 ms, not 60 and 40, and past mute issuers 1.5 s, not 0.8. The promises are 100 ms and 2 s.
- A plain read behind a full link, and a write beside a late witness, may be degraded.
- A read may ask 40 holders, not 16, and all three slow disks. It no longer stops asking a holder whose writes the owners have.
- A cut-off data center is also sent two probes a second by each node.
- An abandoned write that waits for dots is kept until its node is full.
- A deleted cart's 40 bytes are measured a minute later, after the log is trimmed.
- The simulator's ledger, and two tests of a row's size, leave out shadows, which nobody issues.

## Weaker tests of the same promise

- `repair_returns_once_the_owners_agree` takes any count from the command, and pulls may have done its work.
- `a_replica_that_is_behind_is_walked_by_one_peer_at_a_time` passes with no walk, so it tests nothing.
- `a_read_behind_a_slow_link_waits_for_the_owner_that_it_asks_again` now releases the hints at once, so the read may have no reason to ask again.
- A read across a heal failed under a few of 200 seeds, and its test now runs ten. We ran all 200 once, and they passed.
- `copies.rs` and `lessees.rs` have no unit tests, where their predecessors had `the_verdict_on_a_write`, `acknowledgements_that_count_together` and `the_leases_of_a_grantor_that_has_restarted_are_waited_out`.
- The search had to reach `homes_left` twice, and no longer any unused dots. It must now reach `allocations_voided`.

## The changes from there to `2250c305`

A second model, which wrote none of them, read every change to a test or a planted bug. Most add a story or a case. These do not:

| Change | Verdict |
|---|---|
| `late-seeds.txt` went from 2 seeds to 7. One large seed, and the storm of a rejoin with local reads, became expected failures | Looser. Each is a regression in the known issues |
| Three stories of retries first let the home notice the cut | Stricter, since queued copies had brought the records. The first moments of a cut are no longer told there |
| Six planted bugs gained an `also`, and nine another story | No assertion changed. Such a rule is now shown to be needed only without the other |
| `an_owner_back_on_an_old_disk_…` and `a_removal_ends_the_older_versions_…` cut one more link | Stricter |

## What has been restored since

- `one-message-brings-back-every-owner` is caught again. `a-previous-owner-reports-a-quantity` and `a-recount-needs-no-vote` are planted again, but a new story missed both, so they are marked uncaught. `a-small-side-settles-its-records` went with its rule.
- A strict read behind a slow link is made to ask its owners again.

`repairs-do-not-take-turns` is still uncaught. The tests of merges, the limits after a pause, the collision in `owners_refuse_the_dots_…`, the count of `cartwheel repair` and the missing unit tests are as above.

## Receipts and followers

A model that wrote neither read what `c7276b6e` and `bd0c3a26` did to the stories and the simulator. It ran no planted bug. `bd0c3a26` loosens nothing, and the storm of a rejoin with local reads must now pass. These are of `c7276b6e`:

| Change | Verdict |
|---|---|
| Six expected failures must now pass | Stricter. One now waits for the whole repair before its retry, and one loses its datagrams from the first round on |
| `a_rejoin_after_a_rolling_restart_…` asked for under 30 records, and its successor for exactly 300 | Looser, by design: a rejoin carries each keyed write that it missed. The story counts receipts, and not their bytes |
| `no_reader_sees_an_attempt_whose_only_record_a_crash_can_erase` is reversed, and then removes and retries | As strict for one attempt. Beyond sixteen, the promise is [weaker](receipts.md#what-remains) |
| `a_retry_that_meets_its_twin_among_hung_disks_…` limits the whole write to 2 s, and not a second round to 100 ms | As strict: there is no second round |
| Holds on the delivery of records became holds on pulls, or went. Three stories of reads have 300 receipts or more | The same answers are asked for. The two of `two_replaced_owners_hand_…` now delay nothing once the retry is in |
| `a_row_with_very_many_receipts_waits_for_them` also looks while the pull runs | Stricter |
| Eight stories of delivery, settling and storing again are deleted | They went with their mechanism. `an_owner_that_alone_has_a_record_is_not_settled` and `records_for_an_owner_that_stays_away_…` have no direct successor |
| The two models of records, each with `each_rule_is_needed`, gave way to `each_copy_counts_each_request_once_…` | It runs real stores, but is weaker for reads: only stories and the search now check a read of differing copies |
| `pages-that-are-read-again-pile-up` has been uncaught since | Weaker |
