---
topic: The disk
summary: "rows are stored under a keyed hash, so a delete erases the name too, and old versions leave the files within a day."
---

# Erasure

*2027-01-05. Status: current.*

**Decision.** A row is stored under a keyed hash of its key, and the name is kept in the row's value only while something there is live. So a delete erases the name in the same
write as the contents, and what stays is the hash and the dead dots. The old versions then leave the files within a day: the log is blanked every three hours, and RocksDB compacts
any table that is twelve hours old.

## The problem

A shop must be able to tell a shopper that their data is gone, and a key is often an email address or a session token. A deleted key's row is kept for good, because
[nothing else makes a delete last](shedding.md). That row was stored under the key's name, so the name stayed on three disks for ever. The contents were not safe either:

| Place | What stayed, and for how long |
|---|---|
| Our log | Its two files are written over from the start. On a quiet node, or past the end of the newer records, old ones stayed without limit. |
| RocksDB's tables | An old value stays until compaction happens to bring the new one down to it. RocksDB's own limit was 30 days, and a quiet node never flushed its buffer at all. |
| RocksDB's manifest | It has the first and last key of every table that has existed since it began, and those were names. |
| Idempotency records | Each had the key's name, for three to six hours of running. |
| An object's values, and the index of deadlines | Their entries were under the name, and so were the tombstones of those entries. |

## Contents

Every eighth of `--erase-within`, a thread flushes the write buffer and writes zeros over the file of the log that this frees, and then does the same for the other file. Commits go on meanwhile.
The cost is that for a while the log cannot make up for damage to the tables, which it used to do by luck.

For the tables there were two ways. We could walk the key space with manual compactions, or set RocksDB's `ttl`, which pushes any table of a given age down to the oldest level. We took `ttl`
and did not build the other. It is one line, it rewrites only tables that have a newer table above them, and it leaves RocksDB free to put urgent compactions first. A manual compaction would
hold the node's one compaction thread. RocksDB looks at ages only when its set of tables changes, and the flush above sees to that.

The budget is an eighth of the time to reach a table, a half for that table to age, an eighth to be noticed, and a quarter for the compaction. At worst a node rewrites all its tables twice a day, which is
1.2 MB/s for 50 GB. That is arithmetic: it has not been measured on a large disk.

## Names

Three designs were considered, and only the last was built.

1. **Rename a row some time after its delete.** Every lookup that misses would have to try the second place, and two replicas would hash the same row differently until both had renamed it.
2. **Encrypt each name under a key of its own, and destroy that key.** The keys would need a store with the same problem.
3. **Always store a row under the hash.** Its place and its digest never change, so replicas agree whatever they know of the name.

The hash has 96 bits, beside the 14 of the partition. Among 10¹¹ keys that makes the odds of any collision about 4 in 10¹². It is keyed, so no client can aim for one. Its first 32 bits are the
key's position, which used to be a hash of its own, and the Merkle trees are unchanged.

We had expected every message to change. None did, because `Key` itself got a second, *nameless* form, which a scan yields for a row that has no name. Repair and handoff carry it like any other key.
Three things needed care:

- **The cache is by nameless key.** Otherwise a delete that repair brings without a name would change the disk, and leave the cached row as it was.
- **A copy keeps its name when such a delete leaves something live in it.** The merge looks the name up first. For an object that is also how it learns that there are values to drop.
- **Nothing live is accepted without a name**, so a listing can always name what it finds.

Idempotency records now carry the nameless key. All that a replica does with a record's key is merge aliases into its row, and aliases are not live.

## What stays

| | Bytes |
|---|---|
| The entry's key: a tag, the partition and the hash | 15 |
| An empty name, and the row's header | 2 |
| Dead dots: for each process that numbered a write | about 11 |
| Dead dots: for each further [lane](rows-and-lanes.md) of that process | 3 |
| The mark of an [expiry](expiry.md) | 5 to 7 |

A cleared cart of five lines leaves about 28 bytes, and an expired one about 35. **The goal of 40 holds only if one process numbered all the writes.** A cart that was written from two data centers leaves about 39, or 46 if it expired,
and each restart of its issuer between two writes adds 11 more. RocksDB's own overhead comes on top, less what its prefix compression saves.

## How it is tested

One test starts six nodes, and writes carts, details, an object and idempotency keys with random names while a data center is down, so that there are hints too. It waits until each word is found in some
table. Then it deletes or expires them while another data center is down, which must learn of that from nameless rows. It searches every file of every node until none has any of the words. The words are random,
so compression cannot hide them, and a key that was not deleted must still be found. The test waits for the files to be clean, and does not time that.

## What it does not do

[The promises](../docs/guarantees.md#what-is-deleted-stays-deleted) list the limits. The one that matters most is that a hint is kept until all owners have it, so an owner that stays down delays erasure on the fallbacks too. Remove such a node.
