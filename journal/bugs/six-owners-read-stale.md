---
topic: Wrong answers
summary: "`init` now chooses R + W > N."
---

# With six owners, the default quorums did not overlap

*2027-01-05. Status: fixed.*

## How it showed

A cluster was made with `--replicas-per-dc 2`, and nothing failed. A cart was written in the east and at once read in the west. The read missed the
write, although it was `strict` and the write was not degraded.

## Cause

`cartwheel init` chose R = W = 2 whatever N was. With two owners in each data center, the write and the read each stayed in their own.

## Fix

`init` makes W a majority of N, and R just large enough that R + W > N: 3 and 4 with six owners. If only one of them is given, it chooses the other to overlap.
An operator who gives both may still choose less. `init` then warns, and so does each node when it starts, since an existing cluster file keeps its quorums.

W = 2 with R = 5 would have kept writes as available as before. But then every read would be degraded for as long as one data center is down.
With 3 and 4, neither reads nor writes are.

## Tests

`init_chooses_quorums_that_overlap_and_reads_that_need_no_clock`.

## Cost

None with three owners or fewer. With six, every read and write crosses to a second data center, and a write needs four nodes in reach where it needed two.

## Independent attack

The first case was run again, and no strict read of 50 missed a write. Nothing but `init` makes a cluster file. The fault runs with six owners keep R = W = 2, as they had, so none runs with the new default.
