---
topic: Saved data is lost, or a node is stuck
summary: "it now measures a key before it reads it, and fails if Redis evicts."
---

# An import made its Redis evict keys

*2027-01-09. Status: fixed. Release 0.3.0 has it.*

**Decision.** An import learns how large a key is before it reads it, and asks in rounds of at most 256 KiB, or a single key. It stops before a round that Redis has no room for,
and fails if Redis evicted anything. It uses no transaction and no script.

## The problem

The import read 1,000 whole keys in one pipeline, each inside `MULTI`. Redis counts waiting replies toward `maxmemory`.

| Source, with no writers | 0.3.0 | Now |
|---|---|---|
| 4,000 sessions of 16 KB under `volatile-lru`, a tenth of its memory free | Redis evicted 497, which were then in neither store. Exit 0 | None evicted. Exit 0 |
| 2,545 carts in a Redis that is full under `noeviction` | None copied, since a full Redis refuses to queue even reads in `MULTI` | All copied |

The cause is one: the import bounded its work in keys, and Redis's limits are in bytes. It had two more forms, which we found by reading.
A key of a gigabyte was read whole, only to be refused. And while the import waited for Cartwheel, for up to two minutes, nobody read its socket, so Redis's news of changed keys piled up in Redis.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Smaller batches, or a size learnt from the last batch | One large key among small ones still evicts |
| Read in pieces, with `HSCAN`, `GETRANGE` and so on | A piece is bounded in entries and not in bytes, and the pieces of a changing key make contents that never existed |
| A script that measures and reads in one step | It is the only way to a hard bound. But many users may not run scripts, and the import needed no such right |
| `CLIENT NO-EVICT`, or `maxmemory-clients` | They decide whether a client is dropped, not whether keys are. The second is a setting of the shop's server |
| **Type, length, size, contents** | Each answer bounds the cost of the next question. A key with more entries than a cart has lines is refused after its length, so `MEMORY USAGE` never walks it |

`MEMORY USAGE` samples five entries by default, and would miss one large value among a thousand small ones. So it is told to look at all.

Without `MULTI`, a key can change between two questions. A wrong type starts it again. Any other change is reported by Redis, or found by the verification, as before.
A deadline is `PTTL` between two `TIME`s, and is asked for again if those are over 50 ms apart.

Redis does not say who made it evict, so any eviction fails the import. That is checked after each reading and before its result is used. Otherwise the import would follow an eviction, and delete the last copy.

## Cost

A batch takes four round trips to Redis and two for `INFO`, where it took one, and more if its keys are large. It sends seven commands for a key, where it sent nine.
A Redis that evicts in everyday use must be given room, or `noeviction`, before it can be imported. Its user needs `MEMORY USAGE`, which is in `@read`.

## What no bound covers

In each of these cases the import can still cost Redis memory. It then fails if Redis evicted, except in the first.

- Any new connection takes some 20 KB, before it can ask how full Redis is.
- A key grows in the milliseconds between its measuring and its reading, or is a compressed list.
- A listing's names cannot be measured first. They are taken to have 1 KiB each, until a longer one is seen.
- The import's process is stopped while it follows a busy Redis.

## Tests

`import_memory.rs` runs each case against a real Redis.
