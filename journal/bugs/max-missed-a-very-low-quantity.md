---
topic: Wrong answers
---

# A merge with `max` missed a very low quantity

*2027-01-10. Status: fixed.*

## How it showed

Stress testing at the system's limits found it, on three real nodes with no fault. The shopper's line was -2^50 and the guest's 3. The merge was confirmed, and left -844424930131965.

## Cause

The merge paid the line's debt with units, and a lane has only 2^48.

## Fix

A larger debt is met by an assignment, which is the largest in its line and so the one that counts.

## Tests

`max_raises_a_line_that_is_further_below_zero_than_a_lane_has_dots`.

## Cost

None.
