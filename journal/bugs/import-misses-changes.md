---
topic: Saved data is lost, or a node is stuck
summary: "it exited with 0 in each case, and now fails and says what to do."
---

# An import missed a failover, `SWAPDB` and the deadlines of fields

*2027-01-05. Status: fixed.*

## How it showed

A Redis Cluster's primary failed over during `import --follow`. The import copied no later change, and exited with 0. So did a second run, which copied nothing.
Reading the code showed that `SWAPDB` went unnoticed too, and that a field with a deadline of its own was copied without it, to be kept for good.

## Cause

A key that got `MOVED` was taken for another import's, even if this server had just listed or reported it. Redis's reports of changes say nothing of a change of role or of `SWAPDB`. Nothing asked about fields' deadlines.

## Fix

`MOVED` or `ASK` for a key that is being copied is an error. The import asks for the server's role at its start, at its end and whenever it collects changes, and refuses a replica. With `--follow` it watches the count of
`SWAPDB` in `INFO commandstats`. If the server has `HPTTL`, it asks about each hash, and names those with such fields among the keys that Cartwheel cannot hold.

## Tests

`an_import_fails_if_redis_changes_in_a_way_that_it_does_not_report` and `an_import_names_the_hashes_whose_fields_have_deadlines`. The second has a proxy answer `HPTTL` as Redis 7.4 documents it.
It has not been run against a real 7.4.

## Cost

A replica can no longer be the source. `--follow` needs the right to run `INFO`, and fails at a `SWAPDB` of any two databases. With Redis 7.4, each batch takes one more round trip.

## Independent attack

The first case was run again, and no longer shows. Reading the fix found nothing more. No Redis 7.4 was at hand, so the deadlines of fields are still tested only through a proxy.
