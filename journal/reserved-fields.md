---
topic: Clients and operators
summary: "they are fields that no client can name, and a key that got both a `SET` and an `HSET` shows both."
---

# Strings and details as reserved fields

*2027-01-04. Status: current.*

**Decision.** A Redis string, and a line's details, are ordinary fields of the cart's row whose names are not UTF-8, so no client can name them. The protocol between nodes
knows nothing of them. If a `SET` and an `HSET` were concurrent, the key holds both, and each kind of command sees its own part.

## The problem

Of 14 real cart and session programs, one could run on Cartwheel. Several keep a cart as one string, and real lines have prices and options. Both had to come with every
promise that carts have, and without a new mechanism in the core.

## Where a string lives

We weighed these on paper, and built the last.

| Option | Verdict |
|---|---|
| In the key space of objects | `DEL`, `EXISTS` and `TYPE` would read two keys, and `SET` could not replace a hash in one write. |
| A type in the row | A new rule for merging rows, and a new format. |
| **A reserved field** | Chosen. `SET` is "clear, then set this field", with the context of a read. |

An item's name already had to be UTF-8, so names that begin with a byte above 0xF4 were free. A string is stored behind one extra byte. Without it, `SET k 5` would
win over a later, concurrent `SET k 2`, because a field shows the largest of concurrent whole numbers.

## A `SET` and an `HSET` at once

Both were confirmed, so neither may be dropped. We could let one type win and hide the other, by the clock or by a fixed order. But adds carry no timestamp, and the client whose
write was hidden would get `WRONGTYPE` until somebody deleted it unseen. So both show. `WRONGTYPE` means that the key holds only the other kind. This also
covers a positive `HINCRBY` on a string, which cannot be refused because it does not read.

A stock `SET` has no context, so it replaces every version that its own read finds, though its client saw only the latest. We count the others in a metric. An HTTP read lists all the
versions, because its context covers them and a `clear` removes them.

## Details

All the details of a line are one field that holds a JSON object. With a field for each detail, removing a line would need their names, and a context keeps only hashes of
long names. With one field, a removal names both the line and its details, and needs no read.

We wanted an add with details but no context to read first, and replace the old details. But the context is part of what identifies a retry, so a second attempt would have read
another context and been refused. Such details are therefore kept side by side until a write with a context replaces them. We tried [removing the oldest](old-details.md), and withdrew that.

## Overflow, and `HINCRBYFLOAT`

An add needs no read, so an overflow shows only in what the replicas report when they confirm it. The node then removes exactly that add's dots, and answers with Redis's error.
Reading before every add would cost each one a round trip, for the sake of a case that no cart meets.

`HINCRBYFLOAT` could only be a read and a set. Of two concurrent increments one would then not count, although its name promises that both do. It gets an error that suggests counting cents.

## Redisson's hang

`RMap.put` is a script. Redisson takes an error that begins "ERR unknown command" for the answer of an older Redis, and sends the script again, for ever. Commands that we know
and do not support now get "is not supported".

## What it costs

The table gives the instructions of the node's main thread for one operation (callgrind, dev profile, one node, three runs of 8,192 operations). The operations have the holiday
workload's mix, on 256 small carts, in pipelines of 64.

| Commands | Before (`04e7c7d`) | First version (`6278665`) | Now |
|---|---|---|---|
| `CART.GET` and `CART.WRITE`, as the holiday workload sends them | 36,466 (35,938–37,277) | 36,995 (36,368–37,868) | 36,727 (36,487–37,006) |
| `HGETALL`, `HINCRBY`, `HSET`, `HDEL` and `DEL` | 33,739 (33,543–34,214) | 35,187 (34,717–35,391) | 34,251 (34,099–34,907) |

We guessed that checking a key's type would be free, but the first version cost the hash commands 4%, partly because each looked up the string's field. The busiest now look only if the key has no
lines. What is left is 0.7% for the holiday workload, which is less than the runs differ, and 1.5% for the hash commands. Those now share one implementation with transactions, where there were two.
