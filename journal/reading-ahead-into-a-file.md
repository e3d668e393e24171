---
topic: Clients and operators
summary: "a look for a close that has no memory goes on into a nameless file, since waiting for memory deadlocks with clients."
---

# A look with no memory reads ahead into a file

*2027-01-10. Status: current. It amends [doubt delays](doubt-delays.md).*

**Decision.** After a stall, a look lasts until it finds the close, the end of the backlog, or more than a client's kernel can hold. What has no memory goes to one nameless file in the data directory, which a thread of its own works on.
If that takes no more, or the flow has trickled for 10 s, the removals that wait are refused, as in release 0.4.0.

## The problem

An open client and a half closed one differ only at the end of their backlogs, up to 4 MiB each. A node that stops reading sooner must refuse both, as 0.4.0 did, or serve both, which [lost adds](bugs/half-close-beyond-the-memory.md).
Two tests hold the two sides: 64 open connections and 100 half closed ones, each with a full socket, on a node with 32 MiB.

## Options

| Option | Outcome |
|---|---|
| Wait for memory | Built, and it failed: see below |
| Refuse | Release 0.4.0, which [refused 3 to 5%](bugs/overload-refuses-edits.md) of an overload's edits |
| Look only if a line's stamp is later than the client was last known to be open | One slow clock would lose the add |
| Have the kernel hold it, by raising the socket's buffer | Capped by the machine's settings, and it is memory all the same |
| **A file** | Chosen. Both tests pass |

## Why waiting failed

Looks that have shared out the memory wait for each other, since none frees any until its own removal has run. So the trial gave them a reserve and turns: one borrowed at a time, and passed its turn on once the next could have a whole look.
That cures the deadlock inside the node, and leaves one through the clients. What was read ahead is freed only as its replies are taken, and a client with several connections reads them in its own order. It waited for the first connection's reply, while the memory was behind the replies of another.
Both tests were still running after a minute, and the open clients' one failed. No order of turns helps: the node would have to hold every backlog at once, or cut off clients that have done nothing wrong.

The wrong guess was that memory which has been read comes back by itself.

## One chunk at a time

At first a connection waited for each 16 KiB to be written. A saturated node seldom gives it a turn, so one look took many seconds. Now up to 8 MiB wait for the thread, and the next chunk is fetched ahead.
A hundred connections sent `HSET`s to one of three nodes for 30 s, and never waited for a reply. These are single runs on four shared cores, and only the first was a release build, so the counts say little.

| | Longest wait for a reply | Replies | File | Refused |
|---|--:|--:|--:|--:|
| No file, with the loss | 4.2 s | 476,000 | | 0 |
| Waiting for each chunk | 15.2 s | 433,000 | 24 MB | 0 |
| **Not waiting** | 6.8 s | 309,000 | 484 MB | 0 |

## Cost

- Nothing while there is memory. The file is never synced, and is closed when its last chunk has been read.
- In an overload, up to 2 GiB of the page cache, and of the disk if that lasts. Requests are then in the data directory unencrypted, as carts are, and an `AUTH` may be among them.
- Each stall of a client that never stops sending adds 4.5 MiB. The flood above would fill the file in about three minutes. On starved cores another took it to 1.8 GB in 45 s.
- A connection that uses the file holds up to 48 KiB more.
- A removal waits for up to 10 s while its own client's backlog trickles in, and is then refused. [With no limit it could wait for good](bugs/steady-sender-gets-no-reply.md).
- With the file full, under 2 GiB free, or a disk that takes nothing for 5 s, open connections' removals are refused until a reply has had 0.2 s to draw a reset. So they are on a stopping node that has no time left to look.

## What is left

All of this was so in 0.4.0. A look ends once 4.5 MiB has come, and a proxy can hold more. No bound would do for an open client that never stops sending.
And a connection that gets replies counts no stall, since a reply draws a reset from a closed socket. It draws none from a half closed one. To look for every removal would put a round of reading before each edit of a busy pipeline.
