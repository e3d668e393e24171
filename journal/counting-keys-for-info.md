---
topic: Clients and operators
summary: "monitors get an estimate from about 4,000 keys, once a minute, and clients' handshakes list nothing."
---

# `INFO` estimates the number of keys

*2027-01-10. Status: current.*

**Decision.** `Keyspace` has the whole cluster's keys, as `DBSIZE` does. A node estimates them from a short listing, at most once a minute, and only when a monitor asks.

## The problem

With 20,000 keys, redis_exporter and `redis-cli --stat` showed 0, since `INFO` had no `Keyspace`.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| The node's count of rows | Free, but it includes every cart that was ever checked out |
| A count of live rows in the store | Exact, but it puts work on every write, and an expired cart is live until it is read or swept |
| `DBSIZE` at each scrape | It lists up to 130,000 keys, for each node that is scraped |
| **A thirty-second part of that, once a minute** | Chosen. Keys are spread by hash, so about 4,000 give the total within a few percent |

ioredis and others send a bare `INFO` as they connect, and must not wait for other data centers. So a connection's first bare `INFO` has no count. redis_exporter sends `INFO ALL`, and `--stat` asks again and again.

## What is left

Listings do not tell deadlines, so `expires` is 0. `redis-cli --cluster info` adds up every master's `DBSIZE`, and so multiplies the count. To answer for a node's own slots would mend that, and break programs that ask one node, as the manual tells them to.
