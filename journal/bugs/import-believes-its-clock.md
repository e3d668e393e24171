---
topic: Saved data is lost, or a node is stuck
summary: "deadlines are now judged by the cluster's clocks."
---

# An import dropped live sessions on the word of its own clock

*2027-01-05. Status: fixed.*

## How it showed

The machine that ran `cartwheel import` was an hour fast. It copied none of 200 sessions that had 30 minutes to live, and exited with 0.

## Cause

It took a key for expired if the deadline had passed by its own wall clock, and its verification did the same.

## Fix

It never reads its wall clock. Each node tells its time in the overview, and the import goes by their median. If a key of Redis's has a deadline, and Redis's clock is over 2 s from the cluster's, the import fails.

## Tests

`an_import_believes_neither_its_own_clock_nor_that_of_redis`.

## Cost

One overview a minute, and one `TIME` for each batch with a deadline. A node's vitals have a new field, `clock`, which an import needs.

## Independent attack

The first case was run again, and no longer shows. Reading the fix found nothing more.
