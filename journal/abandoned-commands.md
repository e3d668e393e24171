# A command that its client has given up on

*2027-01-04. Status: superseded by [late-commands.md](late-commands.md).*

**Between its read and its write, a Redis command that replaces something shows that its client was still there after the row last
changed. If nothing else shows it, the node sends the first byte of the reply and waits for TCP's acknowledgement.** The only error is for a command that lay
through a pause while its key changed. The code is `api/src/redis/presence.rs` and `evidence.rs`.

## The problem

A `DEL` went to a paused node. Its client timed out, closed the connection, and deleted the cart elsewhere. Five seconds later the shopper added a television.
The node woke, read the cart, and removed what it found. HTTP cannot do this, since its context comes from the client. The same can happen wherever
a command waits: in the backlog, behind a pipeline, in admission, in a slow read, or in the network.

The check belongs *after* the read. Once the context is fixed the write is harmless however late it is, so no pause between the check and the write matters.

## Options

| Option | Why not |
|---|---|
| Drop commands when the socket has a FIN | `echo DEL \| nc` has one. And a FIN can be lost, or wait behind unread input. |
| Refuse commands over some age | A slow node would refuse, which P2 forbids. And a command that the network held up looks new. |
| Refuse all that met a pause | Covers only pauses, and refuses clients that waited. |
| Write with the paused node's old copy as the context | It lacks writes saved between the pause and the command, which a `DEL` that answers 1 must remove. |
| Probe with an urgent byte, or a blank line | Middleboxes put the first into the stream, and clients' parsers reject the second. |
| **Proof of presence, against the time of the row's last change** | Chosen. |

Only the last was built. Each replica keeps when its rows last changed, in a table of 32,768 slots, and a read's reply carries the age in one to three bytes.
That makes most proofs unnecessary: a row that has not changed since the client was last known to be there holds nothing new. So does a command that replaces
nothing, such as an `HSET` of a new field.

## What counts as proof

A closed socket answers a byte with a reset, and a half-closed one acknowledges it. Earlier replies serve as that byte, so on a busy connection the proof is
one `getsockopt` a round. Otherwise it is the `:` of the command's own reply. If the write is then refused, the error cannot follow a `:`, so the node closes the
connection, which tells the client the same: it may have been written.

An open connection is given 200 ms beyond its last proof. Without that, each command on a hot cart would wait for its client's delayed acknowledgement.

**A wrong guess.** At first a command that had just arrived on a connection with no FIN counted as proof (`ccd772e`). We had assumed that a kernel which resends
a lost command sends the FIN with it. With a firewall rule between client and node, 20 carts of 20 lost their later add, just as before the fix. Linux resends the command
alone and keeps the FIN until that is acknowledged, and the acknowledgement was waiting to ride on our reply. Now the node acknowledges at once and waits two
round trips (`2aef54c`): 0 of 20. Only an idle connection whose row has changed meanwhile pays for that.

**A deadlock avoided.** Some clients send a whole pipeline before they read, and then acknowledge nothing more. But closing a socket with unread replies sends a reset, so a
client that is heard while its window is closed is there.

## What cannot be proved

ioredis and Lettuce can time out and keep the connection. No byte tells such a client from a patient one. After a pause of a second or more we choose the right answer over the
convenient one: if the key has changed since the command was sent, nothing is written and the error says so. If it has not, the command runs. The kernel dates the
last command in the socket, and earlier ones are dated from the start of the pause. The error can be needless: when the change was the same pipeline's own, or another
key's that shares its slot in the table.

On a node that is only slow we do not refuse, so there a client must close its connection to take a command back. The same goes for a proxy. And a client that sends `DEL` and closes without
waiting looks exactly like one that gave up, so its command may be dropped, where Redis would run it.
