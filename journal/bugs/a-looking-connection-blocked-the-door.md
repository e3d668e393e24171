---
topic: Hangs, crashes and refusals
summary: "a Redis connection that looked ahead kept its places in the line for the node's queue. Those behind it stalled and looked in turn, so an idle node served half of its reads, seconds late."
---

# A connection that looked ahead blocked the door

*2027-01-10. Status: fixed.*

## How it showed

A load test found it: one cart at the cap on real processes, whose owner's data center was cut off. After the cut's stall of 1.7 s, the node answered 4,000 to 7,000 of the 12,500 reads a second, with a p99 of 3 to 5 s, though it had time to spare. It stayed so. Its sockets went unread for 500 ms at a time. The load generator, and a recent change to reading ahead, were suspected first, wrongly.

## Cause

When the node's queue is full, requests line up for room, and nobody passes one whose turn has come. After a stall, a Redis connection looks ahead for a close, and its commands are not polled meanwhile, for 500 ms or more. If one of them was first in line, every connection behind it waited too. Those had then stalled, and looked in their turn.

By its code, release 0.4.0 has the same fault. [Reading for a whole turn](../owners-of-hot-carts.md) fills the queue sooner, and made it likelier.

## Fix

A connection that looks ahead breaks off its waits for the queue, and lines up again afterwards (`api/limits/queue.rs`).

## Tests

The load test stuck in six of seven runs before, and in none of seven after. `a_connection_that_is_not_polled_keeps_no_other_waiting_once_it_has_stepped_out` tests the line alone, and not that a connection leaves it.

## Cost

Such a connection loses its place.

By their code, the lines for the pools of large replies and for scripts can be held up in the same way. No run has shown that, and they were left alone. A wait there can rightly outlast a stall, so a connection that lost its place at each look might never be served.
