# A retry counted twice just after replaced owners were back

*2027-01-05. Status: fixed in part.*

## How it showed

In the recorder's `undead` with seed 340101, at `6f02adf`, one attempt of `33.84` on `l2562-3` was stored through west-1, and the other through the old east-2, which was cut off.
1.1 s after the heal an `HGETALL` through west-2 showed 6,000 for 3,000. A read 0.2 s later was right.

## Cause

Two owners were replaced while they were cut off with a member, which stood in for the third. They still voted, so an attempt's idempotency record seemed to be on a majority, and the fallback let go of its own.
After the heal it handed the dots to the new owners with no record. Both attempts counted until the replaced processes had handed theirs over.

## Fix

Owners on the small side of a cut may have been ousted unawares. Reads and the replies to writes already allowed for that, and now records do. A coordinator that has lost most of the cluster calls no record safe.
And what an owner confirms to such a node counts toward no majority until every owner has it, or the panel has agreed that nobody was ousted. So the record stays unsettled, and travels with its dots.

## Tests

`a_read_does_not_count_a_retry_twice_just_after_replaced_owners_are_back` was expected to fail, and now passes. Each half of the fix has a planted bug. Of 64 seeds of that story, 21 showed the bug, and none does now.

## Cost

Where a small side has two of a key's three owners, its records are delivered to the third after the heal, as those of keys with one owner there always were.

## What is left

An attempt that is saved before its side knows of the cut has a settled record. If it is on only two owners, and both are replaced, its dots can reach the new owners before its record.
Reads then counted both attempts after 10 heals of 12, in up to 31 reads that were 10 ms apart. `a_read_does_not_count_a_retry_twice_whose_first_record_was_settled_on_two_replaced_owners` is expected to fail.
No fix has been tried on this story. Settling a record only once every owner has it should cure it, but that [was built, and did more harm](bug-settled-twin-travels-alone.md). Otherwise a replaced process would have to hold back its rows until it had handed over all its records, and reads would miss those rows meanwhile.

## Independent attack

- **The fix kept a small side's records unsettled for as long as any owner was down.** After the heal, strict reads of a cart with over 8,192 of them were refused until that owner was back. A node now counts what was
  confirmed in the cut as soon as its panel agrees on who has been ousted. `the_records_of_a_small_side_settle_after_the_heal_although_an_owner_stays_down` has a planted bug.
- Objects, and attempts whose coordinator restarted before it answered, counted once in 12 seeds each. An attempt at the start of the cut did not, as above.
- The recorder's `undead` with seed 340101, on a very busy machine, had no avoidable double count in a read that was not degraded, and no avoidable miss. One degraded read counted a retry twice, two writes took 2.3 s,
  and four retries were refused as too large after an attempt through a node that was replaced or removed while it ran. Those were not traced.
