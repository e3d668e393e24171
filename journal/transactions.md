---
topic: Clients and operators
summary: "`MULTI` works on one key, after refusing it let discarded writes through."
---

# `MULTI` is a transaction on one key

*2027-01-04. Status: current. It replaces the rule for `MULTI` in [running a Redis pipeline](redis-pipelines.md).*

**Decision.** The commands after `MULTI` are queued, as in Redis. `EXEC` evaluates them against one read and makes one
write, or applies nothing. All the commands must name the same key.

## The problem

`MULTI` used to be an error, and so were the writes that arrived in the same packets. That rule guessed from packet
boundaries what the client intended, and the guess was wrong for a client that sends one command at a time. Its writes
were applied one by one, even if it ended with `DISCARD`.

Answering `OK` to `MULTI` removes the guess, because the client then always sends `EXEC` or `DISCARD`. If `MULTI` is
refused because the client has not authenticated, it still opens a transaction that is bound to fail, since an `AUTH`
may follow it in the pipeline.

The changes of one write already appear together, so a transaction on one key needs nothing new from the protocol.
Several keys would need a commit protocol, which could not [always accept writes](starting-design.md#2-the-promises)
(P2).

## Computing each command's reply

| Option | Verdict |
|---|---|
| Apply each command to a copy of the row, with made-up dots | This reuses every command's code, but walks the row once for each of up to 1,000 commands. Not built. |
| **Keep the changes in an overlay on the row that was read** | Chosen. It duplicates the logic of each command's reply, so a test compares random transactions with a real Redis. |

A transaction that only adds makes no read, just as `HINCRBY` makes none, and works out its replies backwards from the
final quantities. As in Redis, an `HINCRBY` on a value that is not a number gets an error as its reply, and the other
commands still apply. The reply is built before the write is made, so a transaction whose reply would exceed 64 MiB
aborts with nothing applied.
