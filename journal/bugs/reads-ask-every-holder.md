---
topic: Bounds
summary: "beyond sixteen it was degraded. It now asks each holder once."
---

# A read asked any number of holders

*2027-01-05. Status: the fix went with the marks, and [a read now asks each holder once](../finding-held-writes.md). The founding ran away for [other reasons](founding-runs-away.md).*

## How it showed

When 600 simulated nodes founded a cluster under load, packets reached 48 times steady within 4 s, mostly reads and marks.

## Cause

A read asked every fallback that a [mark](reads-miss-degraded-writes.md) named. While the ring changes from moment to moment, or under overload, those can be hundreds. Each read then added to the load that had scattered the hints.

## Fix

A read that would have to ask more than sixteen asks none. It is degraded, or refused if it is strict. `cartwheel_reads_with_too_many_holders_total` counts those.

Marks were also sent again in bursts of 32 messages, so an owner that was too busy to confirm them was sent all the more. It now gets one message at a time until it has answered a whole sending.

## Tests

`a_read_is_degraded_rather_than_ask_dozens_of_holders` and `owners_that_confirm_no_marks_are_sent_few`

## Cost

Until enough of those hints are delivered, such a read can lack writes that are in reach, and says so. Redis reads of the key fail meanwhile. With 38 of 40 holders dead, that lasted about 20 s.

## Attempts that failed

These bounds were meant to cure the founding. It still had 38 times steady packets in its first five seconds with both.

## Independent attack

In 10,000 seeds of the search, 22 had such a read, and all of those settled. A read that asks no holder does not learn that they have died. With 38 of 40 holders killed among 300 simulated nodes,
reads stayed degraded for about 20 s, until gossip had found them unreachable.
