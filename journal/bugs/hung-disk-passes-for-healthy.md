---
topic: Wrong answers
summary: "`status` and `can-stop` now count it as failed."
---

# A hung disk passed for a healthy one

*2027-01-09. Status: fixed.*

## How it showed

Independent testing by a model, of the core. One of three nodes' syncs had hung for 25 s. `status` said Settled, `can-stop` let a second node go, and no write was saved after that.

## Cause

A disk counted as working until it returned an error.

## Fix

The admin part looks twice a second whether the batch that it last saw waiting is synced. After ten looks it reports the disk as failed, in the status, `cartwheel_disk_works` and previews.
`can-stop` then counts neither its disk nor its votes. The data path is unchanged.

## Cost and limits

A hang shows after about 5 s, and only once the node has something to sync. `/health/quorum` does not know of it.

## Tests

`a_hung_disk_shows_in_the_status_and_no_stop_relies_on_it`.
