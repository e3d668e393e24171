---
topic: Clients and operators
summary: "a cursor is a partition and a position, so a scan can go on through any node while the ring changes."
---

# Listing keys with a cursor that no node remembers

*2027-01-05. Status: current.*

**Decision.** A cursor is a partition and a position in it, and any node lists the whole cluster from there. Each page comes from R voters of every partition on it,
or the client gets an error. Only HTTP, which can say so, may give a degraded page.
Replicas send only the names and hashes of their live keys, and a key on which they differ is settled by an ordinary read.

[Redis commands](../docs/redis.md#listing-keys) has the promises. The code is in `coordinator/list.rs`, `replica/list.rs` and `api/src/listing.rs`.

## The problem

There was no way to find out which carts exist. `redis-cli --scan` failed, session stores could not list or clear sessions, and nothing could be exported. A scan must list every
key that lived throughout it, and at 600 nodes some member is always down, joining or leaving while it runs.

We weighed the options below on paper, and built only the chosen ones. None is on a busy path, so we counted round trips and took no timings.

## Whose keys a node lists

| Option | Verdict |
|---|---|
| Its own slots, as in Redis Cluster | A cluster client gets each key once. But a key is missed if its slot moves to a node that was scanned already, or that the client has not heard of. A plain client, which works for every other command, would silently get a small part of the keys. |
| Its own slots, but only for cluster clients | A node cannot tell them apart. The connection that scans is seldom the one that asked for the slots. |
| **The whole cluster** | Chosen. Nobody misses a key, and `SCAN` allows repeats. A cluster client that scans every node does the work once for each, which is a real cost in a large cluster. |

## What a replica sends

One owner is not enough, since it may have missed a write or a delete. And two copies cannot be judged by their names alone: if each has removed the other's last line, both are live and
their merge is not.

| Option | Verdict |
|---|---|
| Whole rows, merged by the coordinator | It is exact in one round trip. But a scan would move every byte of the store twice, and a page could hold a row of 1 MiB. |
| Rows without their names and values | They cannot say whether a key is a hash or a string, and deleted keys would have to be sent too. |
| **The name, type and hash of each live key** | Chosen. About 12 bytes beside the name. If the voters all send the same hash, that settles it. Otherwise the API reads the key, which also repairs it. |

A key whose deadline has passed by any answering owner's clock is read too. So a scan leaves out an expired key whenever a read through the same node would.

Nothing is sent about deleted keys, because a key that is live in a merge is live in one of the copies.

## How degraded a page may be

`SCAN` has no way to say that its answer is incomplete, and people use it to export or delete everything. So our first version followed the rules of a strict read. Its test on real
processes failed: a node joined, another was killed, and the scan stopped. A newcomer does not vote until it has synced with *every* other owner, so its partitions had one voter for as long
as the dead node stayed away. We had guessed that a quorum is only ever missing for a moment.

| Option | Verdict |
|---|---|
| **R voters, or an error** | Built first, in `80cdcf1`, and chosen in the end. With 600 nodes, a join and one dead member can stop every scan for hours. That costs time, but never a right answer. |
| Any one copy, as a degraded read takes | A data center that is cut off would silently list too little. |
| R owners that are fit to answer, voters or not | `SCAN` worked like this from `30cdad9`, until a review showed that it could silently leave out a key. It remains only for HTTP, which marks such a page as `degraded`. |

We chose the third option to make that test pass, and argued that a newcomer holds what its predecessor confirmed, so that a key could be missed only if a disk was lost. That was wrong. A newcomer is fit to
answer once it has synced with *any* one owner. Let a key be saved on A and B, and let both go down. A newcomer syncs with C, which never got the key, and the two of them give a page without it. No disk is lost,
and `SCAN` reports success. The error that the test had met was the right answer, and it was the test's client that needed to retry.

So `SCAN`, `DBSIZE` and `cartwheel export` are all strict. The story `a_strict_listing_is_refused_while_a_keys_only_copies_are_on_owners_that_are_down` shows both the short page and the refusal.

Unlike a read, a listing does not look for previous owners. Owners also disagree for a moment whenever the ring changes. Stock clients give up at the first error, so the API keeps asking for ten seconds.

## Empty clusters and full ones

A full cluster has far more than a page in one partition, and to ask for more would waste the work of hundreds of nodes. An empty one may have 16,384 partitions with nothing in them.
So a call first asks for one partition, and then for up to eight times as many as before, going by the keys that it has found. A request covers at most 1,024 partitions, and asks
all their owners at once. Three keys in 16,384 partitions take about 20 requests. A replica skips a partition whose Merkle tree is empty without touching its disk.

In one simulated run of 600 nodes with one of them dead, 500 keys in 16,384 partitions were listed in 16 pages and 0.57 s. That took 6,349 requests between nodes, about ten for each node. The run takes
over a minute to found its cluster, so the tests use nine nodes.

A replica stops after a number of rows, live or not, so a stretch of tombstones gives an empty page and not a long pause.

## What we nearly missed

The store's scan showed only rows that had reached the disk. That is enough for repair, since every confirmed write is on some disk. But a node that is catching up votes as soon as it has merged
the rows it lacked, before they are synced. With such a node and one that never got the write, a quorum would have missed a confirmed key. Listings therefore scan the write buffer too.
A simulator story holds the disk still to show it.

## `DBSIZE`

No node knows how many keys are live, since its trees count tombstones too. `DBSIZE` lists sixteen ranges of partitions at once, and stops each after about 8,000 keys, [once they have had as many on average](bugs/dbsize-estimates-too-soon.md). Positions are
keyed hashes, so the share of a range that it covered gives a fair estimate of the rest. The test with 200,000 keys requires it to be within 2%.
