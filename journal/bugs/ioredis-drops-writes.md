---
topic: Hangs, crashes and refusals
---

# A join or leave failed the writes of ioredis

*2027-01-09. Status: fixed, but for a pipeline that has run in part.*

## How it showed

Independent testing by a model, of the Redis protocol, found it. Over three joins, 12 of 14,655 `HSET`s of ioredis 6.2.0 got "-ERR the write was dropped".

## Cause

A node drops the edits that are under way on a connection which is half closed. ioredis 6 half closes one whose `MOVED` names the same node, and any version does so to a node that has left the map.

## Fix

A client that names itself as ioredis 6 or later in `CLIENT SETINFO` is sent to a neighbour (`api/src/redis/redirects.rs`). Others are not, since Lettuce refuses a node that it does not know.
That left no failure in 38,988 requests over three joins, but 9 in 33,384 over three leaves. So a dropped write now answers `-TRYAGAIN`, which ioredis sends again: 0 in 31,182. Each is one run.

## Tests

`only_a_client_that_would_close_its_connection_is_sent_to_a_neighbour` and `a_client_that_half_closes_is_told_why_its_removal_was_not_made`.

## Cost

ioredis resends after 0.1 s, so a command that is not awaited can be overtaken meanwhile.

## What is left

ioredis repeats no pipeline in which a write has succeeded. If it closes a leaver's connection between such a write and a later edit, the program gets that edit's `-TRYAGAIN`.
To make the edit all the same would let a client that has given up remove a later add.
