---
topic: Testing
summary: "which are less strict, and why nine planted bugs were no longer caught."
---

# The tests that changed for format 6

*2027-01-08. Status: current.*

A model that wrote none of them read the tests that five changes altered or deleted. **Most are as strict. Three stories of expiry now lose an add that they used to keep,** and two bounds on traffic are looser.
No rule of the history checker changed in these commits: one comment did.

## Stamps (`dabf32b0`)

| Change | Verdict |
|---|---|
| Seven expected failures became ordinary stories | Stricter |
| The stories of looks moved to `stamps.rs`. Variants that left a removal's read unanswered went with that read | As strict |
| `an_edit_that_could_not_see_a_clear_puts_no_later_add_under_the_old_deadline` passed, and is now expected to fail | **Looser: a saved add is lost.** It is in the known issues, and is [a cost of the design](stamps.md#what-it-costs) |
| `a_degraded_look_that_shows_a_removed_line_…` demanded the hat. `an_add_beside_a_line_that_was_removed_out_of_sight_…` demands that it expires | **Reversed,** by the same cost. The changelog says so |
| A cart that was "cleared in part" lost its deadline, and kept its pen. `a_clear_that_leaves_a_line_leaves_a_deadline_that_it_has_not_seen` demands the opposite | **Reversed.** The cart is never empty, so no promise is broken. The changelog says so |
| `a_write_that_is_shown_a_deadline_which_raced_with_a_delete_comes_under_it` no longer demands that a write which knew nothing of the delete is spared | Looser, by the same cost |
| `no_series_of_deletes_hides_one_that_was_in_time` demanded that the pen expires if no delete was in time. It now always stays | Reversed for those cases, towards keeping a line |
| The model of expiry no longer checks that nothing is left behind, and no run has both a refresh and a pen | Looser. The first holds by construction in the model, so only stories test it |
| A line that goes up and down may take 40 more bytes | As strict without stamps, which have their own bound |
| The search must reach amended writes, not looks. A first read must show nothing, not a pen. Equal rows are made at one moment | As strict, or stricter |
| Four unit tests and 22 planted bugs of notes, sightings, pins, looks and times of emptying are gone | They went with their mechanisms. Stamps have 16 bugs, all caught |

## Turns (`b4268561`)

A crowded key had to lose at least 20 turns. It must now lose none, and the replies are counted. Stricter. `a-key-is-never-crowded` went with its rule.

## Pairs (`7a227d2c`, `25c4b1ae`)

| Change | Verdict |
|---|---|
| A wiped or rolled back disk keeps its machine's voucher | Stricter: a stale voucher must now be refused |
| Two stories of reverts hold back a pair, or wait 50 ms more | As strict. No assertion changed |
| `Cluster::join` waits for nobody, though a real joiner does | As strict for the old stories. The real way has its own stories, and two seeds in three |
| Every leave waits for absent owners | **Looser, with no test edited:** `vote-without-a-leaver` was no longer caught. Restored below |

## Walks (`b53daddd`, `60db036e`)

| Change | Verdict |
|---|---|
| Filters name walks, not markers and nudges. The search must reach abandoned syncs, not lost requests | As strict |
| A lost reply must bring one row and abandon no sync | As strict |
| `a_reply_that_waits_for_a_slow_disk_is_not_taken_for_lost` counts repeated questions only from 30 s on | Slightly looser: an early repeat would pass. Its planted bug is caught |
| `no-merkle-repair` got a new story. With pulls blinded, the old one let the cluster fetch 3 rows, and the new one counted only the node that was behind | **Looser.** The cluster fetches 3, 6 or 9, since [each side walks for itself](growing-trees.md), so the old count cannot be had back. Each node is now held to the three that differ, and only one may change. The old story still runs, with pulls |

## The rejoin (`fc80d465`)

The limit went from 3.75 to 3 times what changed, but the test is expected to fail, so that only keeps it failing. That is honest, since 3 is the target.
But nothing holds the gain from 6.3 to about 3.7: the test would pass at any figure above 3, as it did before.

## Planted bugs that were no longer caught

Of 477, eight were missed and one never ended.

| Bug | Cause | Cure |
|---|---|---|
| `a-read-heeds-no-holders`, `a-pong-clears-a-member-that-has-hints` | The condition at their place had been negated, so the plant did nothing | The place now includes the negation |
| `a-new-cart-has-the-old-ones-birth` | It made the search for a new birth endless | Planted only where lines are taken |
| `coordinators-issue-for-a-hot-key` | Not traced | Another story catches it |
| `vote-without-a-leaver` | The leave waited, so the leaver stayed an owner | The story also leaves when nobody seems absent |
| `a-grantor-forgets-the-holders-of-an-old-ring` | The story held back the channel, on which the timekeeper now answers, so no read used the lease | The timekeeper's link is left alone |
| `a-lone-deadline-stays` | A clear's second round now ends that deadline | A new story gives the deadline after the clear |
| `a-second-round-searches-afresh` | A twin no longer takes a second round | A new story amends a stamp |
| `an-owner-that-is-away-ends-the-search-for-a-record` | The issuer knew the retry without asking any owner | A new story keeps the receipt beyond a cut |

Two more were caught only under the tenth and fourteenth shifts of the seed, of sixteen, so any change of timing could have failed the script. `only-its-own-reads-wait-for-a-late-echo` now has a story whose read comes
before the witness's word, and that of `a-lifetime-that-is-counted-late-takes-later-writes` also tries a larger error of the clock. Each is caught under 20 shifts of 20.

## The search and the storms (`21047a30`, `bd54b7ea`, `3d69a42e`)

Another model, which wrote none of these, read them later.

| Change | Verdict |
|---|---|
| The late seeds went from 7 to 15, of 4,008 | The rule is as strict, and the 3 in 1,000 of fresh seeds would give 12. But beyond the first 2,000 seeds they went from 2 to 11, and the worst from 15 s to 40, for `w=1` beside a healthy node. A listed seed may be late by any amount, so the list cannot show that as a regression |
| Two seeds with wrong answers became expected failures | Weaker, though openly so. One lost a saved add that the last release kept, and has been cured since. Each test matches one phrase, so a second anomaly in that seed is hidden. And any change of timing can make it pass with nothing cured: each needs a story |
| The seed with a full link is expected not to settle | Weaker. It stops before the history and the final copies are checked, and the stale read lost its test. That is now a story |
| The cut of 600 nodes must pass, with `--memory 5` | Stricter. That figure only stops the simulator, and the limits on work and traffic are unchanged. Its read p99 was 50 ms against a limit of 50, so it had no margin |
