---
topic: Hangs, crashes and refusals
summary: "each `SET` with `KEEPTTL` removed every field of the cart again."
---

# A transaction of 40 KB took gigabytes

*2027-01-05. Status: fixed.*

## How it showed

One transaction of 1,000 `SET key v KEEPTTL`, on a cart of 1 MiB that had a deadline, raised a node's memory by gigabytes and held up its other clients. No fault was needed.

## Cause

`KEEPTTL` cannot clear the key, since the deadline is one of its fields. So it removes the other fields by name. Each command did that again for every field that had been read or
named before, and each removal kept a copy of its name.

## Fix

After the first such command the draft shows nothing of the row that was read, as after a `DEL`. A later one removes only what the transaction has written since. The write comes to the same as before.

## Tests

`a_transaction_that_keeps_a_deadline_many_times_takes_little_memory`. Without the fix, its cart of 200 KB took 431 MiB.

## Cost

None.

## Independent attack

Transactions of 1,000 commands mixed `KEEPTTL` with `GETDEL`, `EXPIRE` and `HSET` on a full cart, or lowered a line that had 15,000 adds. None raised the node's peak memory.
A thousand `HGETALL`s took 70 MiB, and were refused as they should be.
