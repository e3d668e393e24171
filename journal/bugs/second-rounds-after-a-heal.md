---
topic: Hangs, crashes and refusals
summary: "rows go ahead of reads while the voter lags, and a ballot remembers which were settled."
---

# Reads took a second round trip long after a heal

*2027-01-10. Status: fixed.*

A log of second rounds on real processes, through a cut of 274 s, showed the second cause. Reading the code found the first.

## How it showed

On the large side single reads of small carts took 45 to 60 ms from 5 s after the heal on, with a burst of 10 to 20 about every 3 s. Each held up its connection.

## Cause

- A row went ahead of its question only while its partition had holders. Those end once the large side has pulled the small side's writes, which is before the small side has pulled theirs.
- A settled row is not pushed. But that was judged again as the answer came. By then the store might have forgotten the row's last change, as it does 28,000 at a time, or another row of the partition had changed.

## Fix

Rows are pushed until the owner that was away has confirmed all its partitions. A ballot keeps its first judgement.

## Tests

`a_read_takes_one_round_trip_for_as_long_as_its_voter_lags`, and the planted bug `pushes-end-with-the-holdings`. **The second cause has no test**, since it takes 56,000 changes. On real nodes one run each had 4 second rounds before the fix, and none after.
