---
topic: Wrong answers
summary: "it now waits, and then fails with `-TRYAGAIN`."
---

# A degraded Redis read could not say so, and answered anyway

*2027-01-05. Status: fixed.*

## How it showed

The west missed a checkout while it was cut off. The other two owners were then paused for two seconds, and the cut healed. `HGETALL` in the west
showed the checked-out cart at once. It would only have had to wait a moment. For as long as a cut lasted, it also showed full carts as empty.

## Cause

Redis's own commands made the same read as HTTP, which settles for fewer than R owners and sets `degraded`. A Redis reply has no place for that flag, so it was dropped.

## Fix

Such a command makes a strict read, which waits for every owner that may be only slow, and is then refused. The client gets `-TRYAGAIN`, which most stock cluster
clients retry. Unlike other strict reads it may use a lease, so `--reads local` still serves Redis clients. The rule is in `api/redis/freshness.rs`.

A shop that prefers a stale cart says so with `READONLY`, which is Redis's own word for it, or with `--redis-stale-reads`.

The read inside a write is not strict, so writes on the small side of a cut go on. Some commands are both a read and a write: `GETEX`, `GETDEL`, `SET` with `GET`, and
transactions. There an add comes first, a right answer second, and any other write third. So they fail whole and write nothing, unless they add and remove nothing. Then only their reads fail.

## Tests

`a_redis_read_that_would_be_degraded_fails_unless_its_connection_said_readonly`, `a_redis_read_waits_for_owners_that_are_paused` and the others in `clients/stale_reads.rs`.

## Cost

Availability, wherever fewer than R owners can vote:

- In a data center that is cut off, every Redis read fails. The first ones wait about two seconds, and later ones 0.4 s. On one connection, the replies behind them wait too.
- An owner that restarts while another is down cannot vote until that one is back or removed. Meanwhile reads of the keys that they share fail on every node.
  On nine nodes that was 106 of 300 carts, and no write was refused.
- A node that had stopped cleanly could prove to its peers that its disk is the latest, and so vote at once. That is not built.

One owner that is down, or one data center seen from the others, costs nothing.

## Independent attack

The error [made stock clients repeat adds](tryagain-repeats-adds.md), which is fixed.

We read the installed clients. The cluster clients of redis-py, ioredis and go-redis repeat a command on `-TRYAGAIN`, and Jedis, Lettuce and node-redis do not know the word.
The first three send `READONLY` only when they are told to read from replicas, or to a replica, and Cartwheel names none.

Failing reads do hold places at the node. In a data center that was cut off, 200 connections with 100 reads in flight each delayed an add by 0.24 s at most, and 3,000 with 10 each by 1 s. No add was refused.
