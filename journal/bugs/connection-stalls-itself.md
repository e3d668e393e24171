---
topic: Hangs, crashes and refusals
summary: "queued commands kept their turns, and its memory of a shared cart was quadratic."
---

# A Redis connection stalled itself

*2027-01-08. Status: fixed.*

**Decision.** A command that another waits for runs as a future. A connection keeps its writes to a shared cart in a few rows of doubling size, and forgets none that it did not forget before.

The figures are single runs of the development build, on three cores of a busy machine. Each change was measured on traffic that the other does not touch.

## Turns were kept too long

A simple command [waits in a queue](../redis-pipelines.md), of which only the head is polled. So it kept its key's turn until every earlier reply was written. In pairs of `HINCRBY` and `EXPIRE`,
each `EXPIRE` waited for the one before, although their keys differed.

| Fifty pairs | In pairs | With the adds first |
|---|---|---|
| Before | 1.70 s | 0.06 s |
| After | 0.15 s | 0.13 s |

Polling every place would tax all pipelines. A first sketch searched the whole queue for each command that waited, and missed `MGET` and commands on several keys. Now the key's order reports
each group once, when a later one begins to wait for it, whatever the command.

## The memory of own writes was quadratic

[A connection remembers its deltas](connection-loses-its-order.md), merged into one row for each key. On a cart that others write too, its dots lie between theirs. So each write added a run, and walked all the others.

| One cart, 5,000 writes a second through nine nodes | A write at first | After 55 s |
|---|---|---|
| Before | 469 µs | 948 µs, and only 3,104 a second |
| After | 487 µs | 402 µs |

- **Forget a key that has over 256 runs.** A first sketch did. But a forgotten write can [close the connection](connection-loses-its-order.md#cost) in an outage, and this would do so after a few hundred writes.
- **Replace the deltas with a row that was read**, which is compact. A connection that only writes has none, and that row may hold another client's write that was never saved.
- **Shelve a row of over 64 runs** (chosen), and merge rows of like size. An answer from a quorum has whatever was saved on one, so it is compared only with the recent row. Anything degraded, and any read
  that a write is built on, is compared with all.

After a degraded write to a cart, that connection's reads and `HINCRBY`s of it walk every run, as before.
