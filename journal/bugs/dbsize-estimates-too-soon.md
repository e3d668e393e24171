---
topic: Wrong answers
summary: "its ranges now share their budget."
---

# `DBSIZE` estimated far below its limit

*2027-01-06. Status: fixed. Found by a separate check of the clients.*

## How it showed

With 9,000 ordinary keys and 9,000 under one hash tag, `DBSIZE` answered 87,641. It is meant to be exact up to about 100,000.

## Cause

It counts sixteen ranges of partitions, and each had a sixteenth of the budget. The range with the tag ran out, and took the rest of its partitions to be as full.

## Fix

A range goes on beyond its share until all of them together have spent the whole budget.

## Tests

`keys_that_share_a_hash_tag_are_counted_exactly`.

## Cost

Keys under one tag are counted a page at a time, so 100,000 of them take some 400 round trips, where the estimate took 32. At worst a count goes through twice as many keys as before.
