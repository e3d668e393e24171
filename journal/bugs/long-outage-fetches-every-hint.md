---
topic: Hangs, crashes and refusals
summary: "hints now wait for the walk of an owner that has them."
---

# After a long outage every hint was fetched, beside the rows

*2027-01-10. Status: fixed.*

Profiling the heal of a long cut on real processes found it.

## How it showed

From 20 to 30 s after the heal a returning node fetched 5,200 rows a second, of which 330 changed anything. Hardly any hint had been released, where a shorter cut's go within 15 s.

## Cause

A returning owner gets the hints' writes from an owner that stayed, by a pull. After three minutes that owner's log has been cut, so the pull failed at once, and the hints were listed and fetched while the same rows were walked.

## Fix

The notice passes over the partitions that are being walked with that owner, or are about to be. If it is down, stalls, or begins no walk within 9 s, the hints are fetched as before. [The decision](../the-heal-of-a-long-outage.md) has the rest.

## Tests

`an_owner_that_must_walk_the_trees_fetches_none_of_its_hints`, and the planted bug `hints-are-fetched-beside-a-walk`.
