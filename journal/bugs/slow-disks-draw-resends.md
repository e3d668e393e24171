---
topic: Bounds
summary: "it made a storm's test pass or fail by chance."
---

# Slow disks drew a burst of resends

*2027-01-05. Status: fixed.*

## How it showed

`slow_disks_everywhere_start_no_storm` passed or failed with unrelated changes. Read p99 in its first five seconds was between 80 and 152 ms, against a limit of 100.

## Cause

In the first second of the fault each delta was sent about three times to each owner, though the owners were known to be sitting on earlier ones. Every copy was answered, and the answers all came when the fsync ended.

## Fix

A node that is known to be behind is sent a delta again half as soon, and one that has said that it has the delta in memory only after 600 ms.

## Tests

That storm. Its read p99 is now 52 to 65 ms, over two seeds and both kinds of read.

The change broke `a_retry_that_meets_its_twin_among_hung_disks_does_not_search_for_fallbacks_twice`, as did two others that were tried. It gave both attempts 100 ms from the start of the *first* one's second round, and so passed only
if their searches happened to draw each other in the same sample. It now gives each attempt 100 ms from the start of its own. A second round also no longer waits for its mark.

## Cost

A delta that is really lost on its way to a slow disk is sent again up to 0.15 s later.

## Attempts that failed

Fewer pings to peers that had answered everything, and a later search for fallbacks, each left the p99 where it was.

## Independent check

**The old test was wrong.** It is about what a second round does, but charged one attempt for the end of its first search. Here the second rounds begin 34 ms apart, and the later one takes 71 ms. So the old test failed at 105 ms.

**The new one is as strict about second rounds.** The limit, seed and faults are the same, and it fails if a second round searches afresh (`a-second-round-searches-afresh`). It allows more in one way: the two attempts
together may take up to 200 ms. That is still bounded, because once one is answered, the other must have begun its second round within 100 ms of the first's.

**Not waiting for the mark is safe, by reading.** Only `Writer::store_again` sets `stored_on`, after a first round that was saved on W owners or marked, and such writers leave in a convoy of their own. So reads find the dots.
A read may miss aliases that only fallbacks have. But the retry's record is then unsettled on the owners that lack them, so the read shares it or is degraded. No test needs this change: without it the later round takes 99 ms.
