---
topic: Wrong answers
summary: "they now come with the word that its record is safe."
---

# A read showed a retry before its aliases had come

*2027-01-05. Status: fixed.*

## How it showed

In seed 3000088001165 at `9599612`, with local reads, a deleted version showed again for 23 ms while its put was being retried. In seed 99003058 at `4cdced2`, a slow quorum read showed a retried put twice.
Neither read was degraded.

## Cause

A retry met its twin on other owners. Every owner then had the retry's record, so its coordinator called that safe, although one of them lacked the aliases. That owner then showed the retry's dots with
neither an alias nor an [unsettled](retry-counts-twice.md) record.

In the first seed the aliases were on their way in a second round, and the owner answered alone, under a lease. In the other there was no second round, because the write had been answered at `w=1` before
its twin was reported. The other two owners had answered the read before the attempts met.

## Fix

The verdict that records are safe brings their aliases. A replica merges those before it settles the records. If it cannot just then, it delivers the records as if they were not safe.

## Tests

`a_read_under_a_lease_does_not_count_a_retry_twice_before_it_is_stored_again` and `a_slow_read_does_not_count_a_retry_twice_whose_twin_was_reported_after_its_answer`, each with a planted bug.

## Cost

One message between nodes has a new field, which is one byte unless the write has a twin.

## Attempts that failed

The first fix never called a record with a twin safe, but only with local reads. To do so with quorum reads too would undo [the fix for racing retries](racing-retries-never-settle.md).
