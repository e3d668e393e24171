# A read under a lease showed a retry before its aliases had come

*2027-01-05. Status: fixed.*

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
