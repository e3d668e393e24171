# A retry can count twice just after a replaced node is back

*2027-01-05. Status: open.*

## How it showed

In the recorder's `undead` with seed 340101, at `6f02adf`, one attempt of `33.84` on `l2562-3` was stored through west-1, and the other through the old east-2, which was cut off.
1.1 s after the heal an `HGETALL` through west-2 showed 6,000 for 3,000. A read 0.2 s later was right.

## Cause

Not traced. In the simulator it takes a race at the heal, and one run showed it to the reads that began from 0.18 to 0.26 s after. Twelve of the thirteen runs that showed it had two replaced owners cut off with a member.

## Fix

None has been tried.

## Tests

`a_read_does_not_count_a_retry_twice_just_after_replaced_owners_are_back` is expected to fail.

## Cost

None yet.
