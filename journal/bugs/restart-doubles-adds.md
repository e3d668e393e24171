---
topic: Saved data is lost, or a node is stuck
summary: "a node closes between pipelines, and opens its ports once it has its name."
---

# A planned restart made stock clients add twice

*2027-01-08. Status: fixed.*

**Decision.** A stopping node closes each Redis connection between two pipelines. A starting node opens its client ports only once it has its name.

## The problem

A resent `HINCRBY` cannot be told from a second one, so a node must give clients no cause to resend. It gave two.

- On SIGTERM it answered the commands that it had begun, and closed. go-redis and redis-py then send the whole pipeline again: 1,131 adds of 3,000 counted twice. A leave did the same.
- At a new address it held requests for 2.5 s, to see that the old one was silent. Jedis resends after 2 s: 20 carts of 20 got two mugs.

Both counts are now 0.

## Options for stopping

- **Refuse everything after the signal.** Safe, but shoppers would get errors where their clients had quietly reconnected.
- **Serve until the socket is empty.** A pipeline arrives in pieces, so that can be its middle.
- **Serve until the client is silent.** A busy client begins its next pipeline as soon as it has its replies, and is never silent.
- **Keep back the last byte of the replies until it is silent** (chosen). It cannot begin another pipeline, so 250 ms of silence means that this one has ended.
  A client that sends commands one by one is closed after 2 s, and resends only those that did not run. If a pipeline is still not begun in full by then, the rest is skipped, and refused once its end has come.

That first left out the 1,024 commands that a connection may already have taken. On one key each waits a round trip for the one before, so hundreds outlasted the node's 9 s and were cut off.
Now a command whose turn comes over 4 s after the signal is refused. To refuse them after 2 s would fail commands that the node had only just taken from a client that never pauses.

redis-py, ioredis, node-redis, go-redis, Jedis and Lettuce, plain and cluster, sent pipelines of up to 1,500 adds through three stops and a leave. None of some 670,000 counted twice.

A stop now takes 0.25 s longer if any Redis client is connected, and 2 s if one never pauses. Each connection's last reply is 0.25 s late.

## Options for starting

- **Refuse requests with an error.** Most clients raise it, whereas all cope with a refused connection, and so do load balancers.
- **Bind, but do not listen** (chosen). A taken port still fails at once. On an empty disk a node learns of the old address only from a seed, so it waits for one, for up to 2 s.

## What is left

- A node on an empty disk whose seeds answer only after 2 s has opened its ports, and then holds requests as before.
- A connection that is [closed in an outage](connection-loses-its-order.md#cost) is closed between commands, which may be within a pipeline.
