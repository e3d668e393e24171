# A read under a lease showed a retry before its aliases had come

*2027-01-05. Status: fixed for local reads. A like case with quorum reads is open.*

## How it showed

In seed 3000088001165 at `9599612`, with local reads, a deleted version showed again for 23 ms while its put was being retried. The read was not degraded.

## Cause

The holder had the first attempt's dots by repair, and no record. The retry met its twin on the other owners. Every owner then had the retry's record, so its coordinator called that safe, while the aliases were
still on their way in a second round. A quorum read gets them from another owner. The holder answered alone, and no longer had an [unsettled](bug-retry-counts-twice.md) record to stop it.

## Fix

With local reads, a record that has a twin is never called safe. Each replica delivers it, and has the aliases by the time that it is settled.

## Tests

`a_read_under_a_lease_does_not_count_a_retry_twice_before_it_is_stored_again`, with a planted bug.

## Cost

With local reads, each such record is delivered in the background, and until then reads of its cart do not use the shortcut.

## What is left

In seed 99003058 at `4cdced2`, a slow quorum read that was not degraded showed a retried put twice. Two owners seem to have answered before the attempts met, and the third after its record had been called safe,
but before it had the aliases. If so, the rule above is needed with quorum reads too. That has not been tried, and there is no story yet.
