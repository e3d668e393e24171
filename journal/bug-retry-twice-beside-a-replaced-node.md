# A retry counted twice just after replaced owners were back

*2027-01-05. Status: fixed.*

## How it showed

In the recorder's `undead` with seed 340101, at `6f02adf`, one attempt of `33.84` on `l2562-3` was stored through west-1, and the other through the old east-2, which was cut off.
1.1 s after the heal an `HGETALL` through west-2 showed 6,000 for 3,000. A read 0.2 s later was right.

## Cause

Two owners were replaced while they were cut off with a member, which stood in for the third. They still voted, so an attempt's idempotency record seemed to be on a majority, and the fallback let go of its own.
After the heal it handed the dots to the new owners with no record. Both attempts counted until the replaced processes had handed theirs over.

## Fix

Owners on the small side of a cut may have been ousted unawares. Reads and the replies to writes already allowed for that, and now records do. A coordinator that has lost most of the cluster calls no record safe.
And what an owner confirms to such a node counts toward no majority until every owner has it. So the record stays unsettled, and travels with its dots.

## Tests

`a_read_does_not_count_a_retry_twice_just_after_replaced_owners_are_back` was expected to fail, and now passes. Each half of the fix has a planted bug. Of 64 seeds of that story, 21 showed the bug, and none does now.

## Cost

Where a small side has two of a key's three owners, its records are delivered to the third after the heal, as those of keys with one owner there always were.
