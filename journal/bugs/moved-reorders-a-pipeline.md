---
topic: Saved data is lost, or a node is stuck
---

# `MOVED` reordered a pipeline, and reached the program

*2027-01-09. Status: fixed.*

## How it showed

Independent testing by a model, of the Redis protocol and its stock clients, found three cases. Each needs only a join or a leave.

1. An awaited pipeline of `DEL`, `HSET` succeeded and left the cart empty: 14 of 2,233 carts with redis-py's asynchronous cluster client.
2. A pipeline's `HINCRBY` ran and its `EXPIRE` got `MOVED`, which ioredis gave to the program.
3. Redisson failed an add with "MOVED redirection loop detected".

## Cause

A connection that had given `MOVED` waited for the same words to come again. A pool sends them on another connection, so a later pipeline's like command passed for the resend, and was served while the rest were redirected.
In the third case a leaver sent a command to its neighbour, which had the same news and answered `MOVED` to itself.

## Fix

Of the commands for one slot that come together, all are redirected or none. A command that any connection of the node serves counts as having come again (`api/src/redis/redirects.rs`).
A leaver's neighbour gives no `MOVED` until a second after the leave, and the leaver waits 0.3 s for it to hear of that (`lookout.rs`).

## Tests

`a_pipelines_commands_for_one_slot_are_all_redirected_or_all_served` and `a_pipeline_is_served_once_a_pool_has_sent_the_redirected_command_again`.

## Cost

Commands that are not awaited, and that arrive together, are the same bytes as a pipeline. So a new command that arrives with the first of two resends is now served before the second.
[Such commands could swap places before](../cluster-port.md#the-attack), and this is one more way. Pipelines are promised their order, so they win.
