---
topic: Saved data is lost, or a node is stuck
summary: "the node now asks the TLS session as well as the kernel."
---

# A TLS close was not seen

*2027-01-08. Status: fixed.*

**Decision.** To learn whether a client has gone, a node asks the TLS session as well as the kernel. The session decrypts what has come, and keeps it for the connection's next read.

## The problem

[A write that is built on a read](abandoned-command.md) is made only if the connection is still open. We asked only TCP. Python's asyncio closes with `close_notify`, and keeps its socket
until the server answers. After a short cut, its abandoned `DEL`s removed 20 of 20 later adds. Now they remove none. Both doors ask in one place, so HTTP's deadlines and merges are mended too.

## Options

- **Note the end of the stream when the connection reads it.** HTTP reads nothing while a handler runs, nor does a Redis connection whose pipeline is full. After a pause the write could also come first.
- **Peek at the ciphertext.** TLS 1.3 disguises an alert as data, so only its length would tell.
- **Decrypt all that is unread.** A long pipeline of `SET`s would be drawn whole into memory, and TCP could no longer slow its client.
- **Decrypt as much as rustls will hold** (chosen), which is a little over 16 KiB and needs no new buffer. If more waits behind that, the close is hidden as it is behind a full socket,
  and the same rules apply: a Redis connection reads ahead after a stall, and an HTTP write is refused.

It costs one more system call for each such write over TLS. We did not measure that.
