---
topic: Tests and examples
summary: "the library's own bug, which a later version mends."
---

# The example with node-redis could hang after a node was killed

*2027-01-05. Status: fixed.*

## How it showed

`connect_redis` failed now and then on a busy machine. After the node that the library used was killed and restarted, the next request got no answer for 300 s.

## Cause

A bug in node-redis 5.8.2, which the example used ([its issue 3104](https://github.com/redis/node-redis/issues/3104)). The kernel closes a killed process's sockets one at a
time, and the library reconnects at once, so it can get through to a listener that is about to close. It ignores the errors of its opening `CLIENT SETINFO`,
even a reset. It then calls itself ready, with no socket, and never tries again.

We killed a server under a connected client, again and again, on a busy machine. Every hang that we looked at had the events `connect`, `ECONNRESET`, `ready`, and no connection to the new server.

| Library | Server | Hangs |
|---|---|---|
| 5.8.2 | Cartwheel | 10 of 70 |
| 5.8.2 | Redis | 12 of 79 |
| 6.4.0 | Cartwheel | 0 of 100 |

## Fix

The example uses node-redis 6.4.0, and its page says which versions to avoid. Version 5.11 mended this, and 6.2 a similar case.

## Tests

`connect_redis`, which is unchanged.

## Cost

None.
