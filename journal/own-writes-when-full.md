---
topic: Clients and operators
summary: "old writes become notes of their dots, and no connection is closed."
---

# A connection's old writes become notes of their dots

*2027-01-08. Status: current.*

**Decision.** When a connection's memory of [its own writes](bugs/connection-loses-its-order.md) is full, the oldest keys keep only their dots, in about 30 bytes each. A command fails only while its read lacks such dots.
The oldest notes are dropped, and those writes then count as another client's. No connection is closed.

## The problem

Forgotten keys went into Bloom filters, which never cleared. So the node closed a connection that had forgotten a degraded write, which on the small side of a cut was after 2,000 keys.
Clients then failed the adds that were under way, or sent them twice. And the close protected little: the retry came on a new connection, which knew of no earlier write.

## Options

Only the last was built.

- **Keep the filters, and refuse without closing.** A pooled connection's filters fill for good. It would then be refused every `HSET` while no voter is in reach, also for keys that it never wrote.
- **A note for each owner of the keys that it had not confirmed.** A write is answered after two of three owners, so each owner lags sooner or later, and nothing tells a connection that it has caught up.
  The notes fill, and an old connection is refused every edit on the small side of a cut.
- **Exact notes, of which the oldest are dropped.** In the same 1 MiB a connection keeps the deltas of at least 700 keys, where it kept about 2,000, and the dots of its last 15,000. In a unit test of 100,000 keys
  no read that had its write was doubted, nor any of 100,000 keys that were never written.

Bounded memory must in the end either refuse writes that it cannot clear, or trust them. Refusing breaks the promise that any W nodes save a write. Trusting goes wrong only where every copy of the old write is out of reach,
which is [what no store can do](../docs/impossible.md).

While all connections together are over their budget, one that writes now gives up half of its memory. It used to fall to 8 KiB at once, which would now lose nearly all of its notes.
