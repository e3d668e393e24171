---
topic: Clients and operators
summary: "what clients wait for, with their time in the socket."
---

# Commands are timed at the door

*2027-01-10. Status: current.*

**Decision.** Each command is counted once, by its front door, from when its bytes were in the socket until its reply is made. The histogram of reads and writes, the alerts and `status` go by that, and so do new figures by command and by token, and a slow log.

## The problem

The node timed each read and write that it coordinated. So 160 merges of 136 ms were 1,600 prompt steps, a read behind a write in a pipeline took 23 ms where its client waited 70, and during a backlog of 20 s `status` said "Settled".
Reads that the sweep made for itself were counted as refused, and paged an operator with no client connected.

## Time in the socket

An overloaded node leaves commands unread, so most of the wait comes before any code sees them.

| Option | Verdict |
|---|---|
| The kernel's receive timestamps | Every read becomes `recvmsg`, and TCP gives the time of the last segment only |
| The time when the socket was last found empty | Too high by any amount for a connection that is always busy and never behind |
| **After a read that fills its buffer, ask how much more is there** | Chosen. A connection that keeps up makes no further call, it lies beneath TLS, and the figure is never too high |

It cannot see what waits in the client's own buffers once the socket is full, nor how long a woken connection waited for the node's thread.

## Cost

One reading of the clock for each read of a socket. For each command, one reading, one lock and three tallies, in place of the same for each of its steps with one tally. That was not timed by itself.
Histograms by command and by token have every third bucket, and tokens beyond 64 share one.
