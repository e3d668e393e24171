---
topic: Testing
summary: "a clock that had jumped, two wrong words of the feed, and two races of checkouts."
---

# What a search of features in every mode found

*2027-01-10. Status: fixed. Run and traced by a model that had written none of the code.*

**Decision.** The list of wrong answers counts as empty only once [the search](../testing/features/README.md) has run in every mode on fresh seeds, and each finding is traced.
Fourteen modes at `bb532c56` made about a million requests. No add was lost but for the first row below.

## What it found

| Mode | Finding | Cause | Fix |
|---|---|---|---|
| `clocks` | An add after a cart's deadline expired with it | The driver adds a jump of the wall clock to its own time, as a pause. The node thus saw no step, kept its offsets, and was sure of the wrong time for about 0.35 s. A blind `EXPIRE` was 5 s late | The node is told the reading before the jump is counted. `a_clock_that_has_just_jumped_ahead_dates_no_deadline_alone` |
| `full` | The feed said `delete` for an expiry | Saving a key's second expiry repeats the first deadline, which its review then flagged as given late. A `DEL` of the empty key dropped a blank deadline. Flag and drop made the expired deadline look void | The review passes over deadlines that have lapsed, and a clear after an expiry spares blank ones. `a_flagged_deadlines_expiry_stays_one_if_its_empty_key_gets_a_deadline_and_a_delete` |
| `datacenters` | Seven 410s with no disk lost | The record of a change of data centers counted as a member that had gone with no heir | It is left out. A cursor says whether it counted those, or one would hide a real removal from an old cursor. `a_change_of_data_centers_is_no_lost_list_and_hides_none_from_an_old_cursor` |
| `calm`, `ring` | Racing checkouts got nothing, and a read meanwhile lacked a line | See [exclusive checkouts](exclusive-checkouts.md) | There |

The simulator could not show the first: it moves the wall clock alone, and lacks the driver's rule.

## What was no bug

| Finding | Why |
|---|---|
| Five 410s beside a lost disk | The other owners had missed changes, which is [a stated cost](bugs/feed-lost-changes-with-nodes.md#a-delete-that-one-owner-saved). The judge cannot see that, and these were traced by their faults alone |
| In a later run, `delete` for a cart whose only line was removed 0.6 s after its deadline | The removal's context was older, and nothing had read the cart since. Those are two ends that did not see each other. This was judged from the history and not replayed, and the judge still reports it |
| Lines under two ids, and lines put back | Each had attempts on two sides of a split, as in [the proofs](proofs.md) |
| Lost turns beside full disks, and in a data center with no partitions | No owner there was prompt, and the metric rose. `ring`, `overlaps` and `churn` lost none with all nodes prompt |
| A reader that had not caught up 90 s after two data centers were retired | It was still reading what the leavers had passed on, 300 carts at a time |

The records were also judged with fewer excuses: none for a retry that returns after a degraded read, none for a line that two checkouts got unless one said `degraded`, and none for a deadline that a retry lengthens. That found nothing more.

## Wrong guesses

- That the feed's `delete` needed the merges in its history. Leaving out one request at a time showed that it needed two expiries, and a sweep that waits for a dead node.
- That the 410s came from a new node's list having a gap. A log of the gaps showed none.
