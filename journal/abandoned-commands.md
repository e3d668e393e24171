---
topic: Clients and operators
summary: "a Redis command had to prove that its client was still there before it removed anything."
---

# Proving that a Redis client is still there

*2027-01-04. Status: superseded by [late commands](late-commands.md), because these proofs refused good commands. The
code was last at `0442714`, in `api/src/redis/presence.rs` and `evidence.rs`.*

**Decision.** Before a Redis command removed or replaced anything, the node required proof that its client had still
been connected after the cart last changed. If it had no other proof, it sent the first byte of the reply and waited for
TCP to acknowledge it. A command that had waited through a pause, while its key changed, got an error.

## The problem

A `DEL` went to a paused node. Its client timed out, closed the connection, and deleted the cart through another node.
Five seconds later the shopper added a television. Then the first node woke, read the cart, and removed what it found.

This cannot happen over HTTP, where the client supplies the [context](words.md#causality) that says what to
remove. A Redis command has no context, so the node reads the cart to make one. The same can happen wherever a command
waits: in the socket's backlog, behind a pipeline, in admission, in a slow read, or in the network.

The check belonged *after* that read. Once the context is fixed, the write is harmless however late it is, so a pause
between the check and the write does not matter.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Drop a command if its socket has received a FIN | `echo DEL \| nc` sends a FIN and still expects its command to run. A FIN can also be lost, or wait behind unread input. |
| Refuse commands over some age | A slow node would then refuse writes, which P2 forbids. And a command that the network delayed looks new. |
| Refuse every command that waited through a pause | That covers only pauses, and refuses clients that were still waiting. |
| Use the paused node's old copy as the context | That copy lacks writes saved between the pause and the command, which a `DEL` that answers 1 must remove. |
| Probe the client with an urgent byte, or a blank line | Middleboxes put an urgent byte into the stream, and clients' parsers reject a blank line. |
| **Prove that the client was present after the row last changed** | Chosen. |

Each replica recorded when its rows last changed, in a table of 32,768 slots, and a read's reply carried that age in one
to three bytes. This made most proofs unnecessary. A row that had not changed since the client was last known to be
there held nothing new. A command that replaced nothing, such as an `HSET` of a new field, needed no proof either.

## What counted as proof

A closed socket answers a byte with a reset, while an open or half-closed one acknowledges it. Earlier replies served as
that byte, so on a busy connection the proof cost one `getsockopt` for each round of commands. Otherwise the node sent
the `:` that begins the command's own reply. If the write was then refused, no error could follow the `:`. So the node
closed the connection, which tells the client the same thing: the command may or may not have been applied.

An open connection was trusted for 200 ms after its last proof. Without that, each command on a hot cart would have
waited for its client's delayed acknowledgement.

Some clients send a whole pipeline before they read anything, and then acknowledge nothing more, which could have
deadlocked. But closing a socket with unread replies sends a reset. So a client whose kernel still answered while its
receive window was full counted as present.

## What could not be proved

ioredis and Lettuce can time out a command and keep the connection open, and nothing distinguishes such a client from a
patient one. After a pause of a second or more, we preferred the right answer to the convenient one. If the key had
changed since the command was sent, nothing was written and the error said so. Otherwise the command ran. The kernel
gives the arrival time only of the last command in a socket, so earlier ones were dated from the start of the pause. The
error could be needless, when the change came from the same pipeline, or from another key that shared the slot in the
table.

A node that was only slow did not refuse, so there a client had to close its connection to withdraw a command. The same
applied behind a proxy. And a client that sent `DEL` and closed without waiting looked exactly like one that had given
up, so its command could be dropped, where Redis would run it.

## Wrong guess

**That a command which had just arrived, on a connection with no FIN, was proof enough** (`ccd772e`). We assumed that a
kernel which resends a lost command sends the FIN along with it. With a firewall rule between client and node, 20 carts
of 20 lost their later add, just as before the fix. Linux resends the command alone, and holds the FIN back until the
command is acknowledged. That acknowledgement was waiting to be sent with our reply. In `2aef54c` the node acknowledged
at once and waited two round trips, and 0 of 20 carts lost their add. Only an idle connection whose row had changed
meanwhile paid for that wait.
