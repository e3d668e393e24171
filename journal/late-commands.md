---
topic: Clients and operators
summary: "those proofs refused good commands, so a node only looked for closed connections after a pause."
---

# Late Redis commands: look once after a pause, and prove nothing

*2027-01-04. Status: current for writes that need no read. The others now [always look](bugs/abandoned-command.md).*

**Decision.** A node that wakes from a pause looks once at each Redis connection, and ends those that the client has closed or half closed, with every
command that was waiting on them. Nothing else drops or refuses a late command: as on Redis, a command that got no answer may run late. The code is
`api/src/redis/pauses.rs`. This supersedes [the proofs of presence](abandoned-commands.md), which were last at commit `0442714`.

## The problem

A Redis `DEL` reads the cart and removes what it found. One that lies in a paused node, while its client gives up and the shopper fills a new cart, removes the
new cart when the node wakes. Our first cure made every such command prove that its client was still there after the row last changed. That took a table of
change times on every replica, an age in every read's reply, a study of the kernel's TCP counters, and sending the first byte of a reply ahead.

The cure refused good commands:

| Case | With proofs | Why |
|---|---|---|
| No fault, 10,000 writes a second to other keys, ten `DEL`s of 500 keys | 4 of 10 cut off half-way | Keys shared the 32,768 slots of the table, so every row looked freshly changed. A command has only one first byte to send ahead, and the second proof closed the connection. |
| A pause of 3 s, 200 patient clients, their keys untouched | 39 of 200 refused | The same shared slots. |

It also could not be complete. A client that times out and keeps its connection, or one behind a proxy, looks exactly like a patient one.

## Options

| Option | Verdict |
|---|---|
| Mend the proofs: a time for each row, and more bytes to send ahead | Not built. It costs memory for every row, and a reply of `:500` has only so many bytes that are known beforehand. |
| Drop every command on a connection that has a FIN | `echo DEL cart \| nc` has one, with no fault at all. |
| Do nothing, as Redis does | A paused node is the one place where commands wait for minutes, and where all their clients give up. |
| **Look once after a pause** | Chosen. Neither case above refuses a command now, and the abandoned `DEL` is still dropped. |

## Three details

- **The look comes after the read from the socket, and before any command goes on.** A pause that falls later in the same round does no harm: a read that has
  been answered holds only what was there before the pause, and one that has not is answered in a later round, after another look.
- **Idle connections are woken to look.** The obvious way is to compare pause counts at a connection's next command. That would drop a half closed command which came
  an hour after the pause.
- **Connections in the listener's backlog count as having lain through the pause**, until the kernel says that the backlog is empty, or a whole backlog has been accepted.

## What we gave up

A command that is held up by anything but a pause of its own node runs late: behind a slow link, or in the network between client and node. So does one whose FIN
has not reached the node when it wakes, because it was lost or waits behind a full socket. The history checker allows a late read only while a recorded fault could
have held the command up, and never when the client hung up during its node's pause.
