# Strangers push out only each other

2027-01-04. **A connection that has shown no token has a place, bytes and a deadline apart from the clients'. When there are too many, the
oldest is closed, never the newest.** The code is `api/src/limits/connections.rs`.

## The problem

With no token, 10,000 connections that each sent one health check kept everyone out of HTTP for good. And 1,410 unfinished headers spent the
budget that clients need. Both came from counting strangers and clients together.

| Option | |
|---|---|
| Close after every health check | Pools open a connection with one, and then use it. Silent connections would still take every place for 30 s, again and again. |
| A small quota for strangers, refusing when it is full | Every client is a stranger until its first request is read, so the quota is easier to fill than the old limit. |
| A quota for each address | Behind a load balancer there is one address. |
| **Close the oldest** | Chosen. A client is pushed out only if 2,048 connections come between its own and its first request. |

Bytes have a second list. With one, 64 long headers would push out every stranger, and a flood can send those many times a second. So a stranger
that has sent over 8 KiB is *heavy*, and only heavy ones are closed for bytes. They are counted beneath TLS, so a handshake counts as a header does.

The deadline runs from the accept, whatever is sent. A health checker that keeps its connection is told `Connection: close` after half of it, so no
check is cut short. A client whose token is revoked becomes a stranger again.

Two listeners of 10,000 can also take every file descriptor, and then the disk fails. Clients and strangers together now leave half of them,
up to 8,192, and clients leave some of the rest to strangers so that a health check gets in.

Under two processes flooding both ports with silent connections, long headers and half TLS hellos, 40,000 strangers were pushed out (85,000 with TLS).
The node grew by 57 MiB (47), and every probe on a new connection was answered.

**What is left.** A flood fast enough to open 2,048 connections within a distant client's handshake still pushes that client out. Those that are
connected are untouched. A node with no tokens has no strangers.
