---
topic: Wrong answers
summary: "only an owner that votes can vouch for another."
---

# Two owners on old or empty disks answer before they have caught up

*2027-01-05. Status: fixed.*

## How it showed

Two of a cart's owners come back on old or empty disks while the third is out of reach, or all three owners are new and lose sight of the previous
ones. They then answer that the cart is empty, or show what was checked out. The answers are degraded.

## Cause

One sync with any other owner was enough to answer, so two that were equally far behind satisfied each other (`protocol/src/readiness/rule.rs`). An old
disk looks like any restart.

## Fix

After any start, a node answers nothing for a partition until it has synced with an owner that votes, or has grounds to vote itself. A cold start of a whole cluster is the second case.

A cluster that is being founded has no voter, and one death would leave it with no reads at all. So a census of the members in reach is still enough for degraded answers, but only on the first
run of a name's first disk, and only while the node that founded the cluster is in reach and has never voted.

Handoffs and repair used to wait until a node could answer. They now wait only for its first sync, so hints do not pile up beside owners that may not answer.
For the same reason a degraded read repairs the owners that would not answer it.

## Tests

- `two_owners_on_empty_disks_do_not_answer_on_each_others_word`
- `two_owners_on_old_disks_do_not_answer_on_each_others_word`, with the planted bug `owners-that-do-not-vote-vouch-for-each-other`
- `three_new_owners_do_not_answer_on_each_others_word`, with the planted bug `any-newcomers-take-themselves-for-founders`
- `owners_that_may_not_answer_take_hints_and_repair_each_other`
- The model in `readiness/model.rs` checks that a node which begins to answer holds every write that all the owners had.

The checker no longer excuses a degraded read after two lost disks, or after a change of ring that came later than the write. Three stories that expected a degraded answer from two
restarted owners now expect a refusal.

## Cost

- If two owners restart while the third is away, all reads of their keys fail until it is back or removed, even degraded ones. They used to be answered. Writes go on.
- After a cold start, reads fail for about 2.5 s, where they used to be degraded.
- `Compared` has two more flags.

## Independent attack

- The model's long search fails at seed 1075257, as it did before this fix. A disk that is rolled back to when its node was the only member votes alone, until another member calls.
  Nothing on the disk tells that from a restart of a cluster of one, which must serve. It now [waits for its seeds](ousted-owners-read-stale.md), if it has any.
- The changed tests were reviewed. Each asks for a refusal where it took a wrong or unfounded answer, and the checker excuses less.
- The exception for founding was only read, and no fault was found in it.
