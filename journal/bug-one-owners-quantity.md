# `HINCRBY` answers with one owner's quantity

*2027-01-05. Status: open.*

## How it showed

In a story. Two owners save an add of 40, which the third misses. One of the two dies and the other restarts. The next add of 1 is answered with 1.

## Cause

The restarted owner may not report until it has synced, since its disk may be old. The third is fit, so its word is taken. The add is degraded, and Redis's reply has no room to say so.
While the first owner is only slow, and not taken for dead, the add reads its line and gets 41.

## Fix

None, and no code was tried. The restarted owner's copy cannot be merged in, since an old disk would bring back units that were removed. To answer nil only while it is in reach would cure little, since the
answer is the same when it is down too. To answer nil to every add that one owner confirms would be right, but typed clients throw on nil, and every add on the small side of a cut would get it.

## Tests

`an_add_is_not_told_a_short_quantity_by_its_only_fit_owner` is expected to fail.

## Cost

None.
