---
topic: Saved data is lost, or a node is stuck
summary: "it deletes only keys that it has seen in its own."
---

# An import deleted a key because of a change in another Redis database

*2027-01-06. Status: fixed. Found by a separate check of the clients, by reading.*

## How it showed

`import --follow` was following database 0, without `--delete-extra`. Cartwheel was given a cart that Redis lacked. A `SET` of the same name in database 1 then deleted that cart.

## Cause

Redis names the keys that change in all of its databases, and does not say in which. The import read each from its own database, found nothing, and took that for a deletion.

## Fix

The import remembers a hash of each key that it has seen in its database. Without `--delete-extra` it deletes no other.

## Tests

`a_change_in_another_database_of_redis_deletes_no_key`.

## Cost

With `--follow` and without `--delete-extra`, the import keeps 10 to 20 bytes for each key that Redis has had. It stops, and says what to do, at 200 million.
A key that an earlier import copied, and that Redis drops before this one has seen it, is now listed as one that Redis lacks, like those that were dropped between the two.
