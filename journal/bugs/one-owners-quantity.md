---
topic: Wrong answers
summary: "it answers nil if an owner that is catching up has more."
---

# `HINCRBY` answered with one owner's quantity

*2027-01-05. Status: fixed, if an owner that has the earlier add confirms this one.*

## How it showed

In a story. Two owners save an add of 40, which the third misses. One of the two dies and the other restarts. The next add of 1 was answered with 1.

## Cause

The restarted owner may not report until it has synced, since its disk may be old. The third is fit, so its word was taken. The add is degraded, and Redis's reply has no room to say so.

## Fix

The restarted owner's copy cannot be merged in, since an old disk would bring back units that were removed. But it can object. It sends the dots that it has of the line, and if a degraded add's
report lacks any, the add reads its line. If that read is degraded and lacks them too, the answer is nil.

If both owners that have the earlier add are out of reach, the answer is still short. That is [a write whose every copy is out of reach](../../docs/impossible.md).
To answer nil to every degraded add would hide it, but typed clients throw on nil, and every add on the small side of a cut would get it.

## Tests

`an_add_is_not_told_a_short_quantity_by_its_only_fit_owner` was expected to fail, and now passes. It has a planted bug.

## Cost

Such an add takes up to 1.6 s, and gets nil. So it does if the owner that is catching up only knows of a removal from another line that the others lack. The confirmation of a write has one more field.

## Independent attack

In the simulator, six coordinators added to one line 100 times a second, through a restart, a rolling restart, a data center's outage, and a restart while another owner was down or cut off.
None of the 4,800 adds in each got nil, and as many took over half a second as without the fix. The story above gave nil and never a short number, through each of eight nodes, with the restarted owner late by up to 400 ms.
