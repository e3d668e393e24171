# MULTI is a transaction, on one key

2027-01-04. **The commands after `MULTI` are queued. `EXEC` works them out against one read and makes one write, or applies nothing.** This supersedes the
note on `MULTI` in [redis-pipelines.md](redis-pipelines.md).

`MULTI` used to be an error, and so were the writes that arrived *with* it. A client that sent one command at a time had them applied one by one, even if it ended
with `DISCARD`. The old rule guessed from packet boundaries what the client believed. Answering `OK` removes the guess: the client then always sends `EXEC` or
`DISCARD`. A `MULTI` that is refused for want of a token opens a doomed transaction too, since a token may follow it in the pipeline.

The changes of one write already appear together, so one key needs nothing new from the protocol. Several keys would need a commit protocol, which P2 rules out.

| For the commands' replies | |
|---|---|
| Apply each to a copy of the row, with pretended dots | Reuses every command as it is, but walks the row once for each of 1,000 commands. Not built. |
| **Lay the changes over the row that was read** | Chosen. It repeats what each command answers, so random transactions are compared with a real Redis's. |

A transaction of adds alone makes no read, as `HINCRBY` makes none, and works its answers back from the final quantities. As in Redis, an `HINCRBY` that finds no number gets
an error in its place and the others apply. The reply is made before the write, so one that would pass 64 MiB aborts with nothing applied.
