---
topic: Clients and operators
summary: "they have their own limits, and the oldest is closed first."
---

# Unauthenticated connections can push out only each other

*2027-01-04. Status: current. It replaces part of [the first limits on clients](client-bounds.md), and [sharing by
credential](sharing.md) adds to it.*

**Decision.** A connection that has not yet shown an API token is a *stranger*. Strangers have their own limits on
connections, bytes and time, apart from those of clients. When there are too many strangers, the node closes the oldest,
never the newest.

The code is in `api/src/limits/connections.rs`.

## The problem

With no token, 10,000 connections that each sent one health check locked everyone out of HTTP for good. And 1,410
unfinished headers used up the memory budget that clients need. Both attacks worked because strangers and clients were
counted together.

## Options

| Option | Verdict |
|---|---|
| Close the connection after every health check | Connection pools open with a health check, and then use the connection. Silent connections would still take every slot for 30 s, again and again. |
| Give strangers a small quota, and refuse them when it is full | Every client is a stranger until its first request has been read, so this quota would be easier to fill than the old limit. |
| Give each address a quota | Behind a load balancer there is only one address. |
| **Close the oldest stranger** | Chosen. A client is pushed out only if 2,048 other connections arrive between its own connection and its first request. |

## Details

Bytes are limited through a second list. With a single list, 64 long headers would push out every stranger, and a flood
can send that many times a second. So a stranger that has sent over 8 KiB is *heavy*, and only heavy strangers are
closed to free bytes. Bytes are counted beneath TLS, so a handshake counts just as a header does.

A stranger's deadline runs from when it was accepted, whatever it sends. A health checker that keeps its connection open
is told `Connection: close` halfway to the deadline, so that no check is cut short. A client whose token is revoked
becomes a stranger again.

Two listeners with 10,000 connections each can also take every file descriptor, and then the disk fails. So clients and
strangers together now leave half of the descriptors free, up to 8,192. Clients also leave some of the rest to
strangers, so that a health check can get in.

## Result

Two processes flooded both ports with silent connections, long headers and half-finished TLS hellos. The node pushed out
40,000 strangers and grew by 57 MiB (85,000 and 47 MiB with TLS), and it answered every probe on a new connection.

## What was left

A flood [from the client's own address](bugs/flood-pushes-out-a-client.md) that opens 2,048 connections during a distant client's handshake still pushes that client out, though clients
that are already connected are not affected. A node that has no tokens configured treats nobody as a stranger.
