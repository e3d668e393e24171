---
topic: Carts and causality
---

# The contract, and the starting design

*2027-01-04. Status: historical.*

This page is what [the journal](README.md) argues with. Sections 1 to 3 are the **contract**: the job, the
targets and the promises that Cartwheel is built to meet. Section 4 summarises the **starting design**, which was
written before any code. Terms are in [the glossary](words.md).

The contract is a goal, and the code does not yet meet all of it.
[The evidence](../docs/guarantees.md) says what the code does today and which test
shows it, and [known defects](../docs/known-issues.md) say where it falls short.

## 1. The job, the measure and the target

**Job.** Shoppers add to, view, edit and check out carts and wish lists, from several devices and three data centers, at
holiday peak, while machines and links fail.

**Measure.** Client operations a second per provisioned server core on the holiday workload, through a data center's
outage and rejoin, with nothing refused, nothing lost, read p99 ≤ 50 ms and write p99 ≤ 100 ms. With leases, writes in
the window where a holder falls silent are reported apart, and answered within 2 s.

**Target.** 600 nodes, 30 TB (50 GB a node, mostly cold), 2M writes/s and 5M reads/s: 11,667 operations/s a node, 17,500
with a data center out. We want that on one core a node.

**The holiday workload.**
- 5 reads to 2 writes. Writes are 70% add, 15% set, 10% remove, 5% clear; the last three use the context of that
  shopper's earlier read.
- Zipf 0.99 over the carts, the hottest capped at 5,000 writes/s. 5 lines a cart on average, a tail to 200; item names
  of 16 bytes. One operation in ten comes from the shopper's other data center.
- N=3 (one per data center), R=2, W=2, fsync on. Default settings and ordinary node names.
- Clients that a user could have: the Redis protocol with replies in order, or HTTP.
- *Regional* links: round trips of 12, 20 and 28 ms, 2 ms jitter, 0.1% loss.
- Open loop: latency counts from when a request was due. p99 is judged per data center per 10 s window, and the worst
  window is the result. Every answer is checked.

*Continental* links have round trips of 40, 60 and 80 ms, so a read that crosses one cannot make 50 ms.

## 2. The promises

| | The original requirement | What it means exactly |
|---|---|---|
| P1 | A write counts as saved only when it is on disk at W distinct nodes. A saved write is never lost while any one of those nodes survives. | Fsynced on W distinct nodes, never two virtual nodes of one. A fallback or previous owner drops its copy only after **all** current owners have it on disk. Hints never expire. |
| P2 | A write is refused only when fewer than W nodes are reachable from the coordinator. It is never refused because of a missing leader or an unreachable data center. | **Any** W nodes, the coordinator included, even if every owner is gone and the failure detector has not noticed. A node that cannot write to its disk counts as unreachable. No limit on hints or siblings refuses a write. Overload slows senders down. Only Redis commands that mean nothing without a read (`HDEL`, `DEL`, `SET NX`, a negative `HINCRBY`) also need that read to succeed. A node that is only slow, or a link that is, costs time and never a refusal. |
| P3 | A read returns every version that is not causally superseded by another. A write that carries a read context replaces exactly the versions in that context and nothing else. | With R+W>N, a read that is not `degraded` reflects every earlier saved write that was not `degraded`. No store can see across a partition: a `degraded` read returns every live version on the nodes that answered, and says so. Redis's own reads cannot say so, and fail instead unless the shop has chosen stale ones. A context is exact at any age. A read under a lease assumes that its machine's clock ran while it was paused; a `strict` read uses no lease. |
| P4 | Deleted keys never come back after failures or repair. | A delete is a write, so P1 and P3 cover it. The version it removed, and that version's ancestors, stay removed whatever arrives later: a hint, a previous owner, a disk from last year. No grace period, no wall clock. A write concurrent with the delete survives. |
| P5 | Within 2 hours after the network heals and writes stop, every replica returns the same set of versions, with hint replay and repair throttled so they never breach the 50 ms p99 read latency. | Without help from reads, and also while traffic goes on. |

A node that comes back with an old or empty disk catches up before it votes or answers. So one that restarts while cut
off from every owner that votes takes writes and serves no reads of its own.

**Time.** With W healthy nodes in reach, an ordinary write is answered within 2 s. That bound is our own, whereas
bounded metadata is one of the original requirements, and so comes first. So on a hot key, one with over 32 writes
unconfirmed at an issuer, writes may wait longer while its owners are all slow. They are still never refused.

**Pauses and names.** A pause or a step of the clock costs a node a round trip and nothing that it could do before,
whoever else is down. If a member has only just fallen silent, the node's copies answer no read for up to 8.8 s, since
that member may know of a revert. A disk that holds saved writes is never shut out: it serves again, or hands them over. That of a
removed node does so once an operator readmits it.

**Where the contract departs from the original requirements.** It states four such limits. A checker excuses only a
history that shows the stated condition. [The list of promises](../testing/recorder/promise-list.md#where-a-document-promises-less-than-the-requirements) finds nine more
departures in its wording. Only [what no store can do](../docs/impossible.md) is excused: the others are bugs, and so is the third limit here, unless those owners are cut off with most of their cluster.
So is whatever else goes beyond a limit's words, such as a write that a snapshot loses, or a stale read with a witness in reach. [The known defects](../docs/known-issues.md) list those that are open.
1. *Size.* The cluster file limits a cart, to 1 MiB unless the operator raises it. Live names and values count, and 24
   bytes for each line, so that is some 25,000 lines. A write that would grow a cart beyond it is invalid, like an
   overlong key: it gets a client error and writes nothing. That happens only if a read made then shows the cart full,
   and never to the retry of a stored write. No merge is refused, so a split can take a cart past its limit; it can then
   still be read, added to on its lines, edited and cleared.
2. *Memory snapshots.* A running machine that is put back to one catches up as soon as a peer shows it so. A silent peer
   shows nothing, so a revert while every witness is out of reach can give a stale read. A node that *starts* on an old
   disk always catches up first.
3. *Nodes wrongly declared dead.* To replace or remove a node declares its process dead. If W owners of a key are
   declared dead while they run on together, out of everyone's reach, what they confirm is kept and handed over, but
   reads may miss it until then.
4. *Late commands.* As on Redis, a command that got no answer may run late. A late `DEL` removes what it then finds, unless
   the node can see that the client has closed or half closed the connection.

A write retried with its idempotency key within two minutes counts once, whatever is slow, down or cut off for up to an
hour. A read may show a second copy only until the attempts have met on one replica. From then on, removing one has
removed both.

## 3. What is stored

**Carts** (and wish lists) map a field, usually an item, to a quantity or to any bytes. The store merges them, because
no store can keep opaque siblings bounded while it drops nothing and refuses nothing.
- `add` needs no read. Concurrent adds sum.
- `remove` and `clear` take out exactly what their context saw. Add 3, then remove concurrently with add 1: the result
  is 1, not 0 and not 4.
- Lowering by an amount, as a negative `HINCRBY` does, takes out units that it saw, whether added or assigned. Each unit is
  taken once, so concurrent lowerings add up until those are gone. What it knowingly takes below zero counts as a negative
  add. It is a set only beside a value that is no number, or past the largest number.
- `set` replaces what its context saw in that field with one value. **Concurrent sets never add up.** Each is kept until
  a write that saw it replaces it, and a read shows the largest whole number, plus the adds that none of them saw. Of
  other values it shows the latest; a clock may choose what is shown, never what is kept.

| From 3, at the same time | Result |
|---|---|
| set 5, set 5 (a double click, or a resend) | 5 |
| set 5, set 2 | 5, and the native read lists both |
| set 5, add 1 | 6 |
| set 2, remove | 2 |
| lower by 1, remove | nothing |
| add 10 and lower by 1, add 20 and lower by 1 | 31 |

- If any of the concurrent values is no whole number, the latest is shown; adds beside it are kept, and the native read
  lists them. Over HTTP `set 0` removes a line; `HSET` stores the 0, as Redis does.
- Of a field's concurrent sets, those that came with text or details yield to the latest of them, and the read shows the
  largest of what is left. So a request shows whole.
- A removal that can see that a line will keep a unit leaves that line its details. Details that were deleted never come back.
- A write with a context returns an updated one, so a client can edit again without reading. It never covers a live
  version that the client has not seen, and editing with it gives what the read's own context would.

**Expiry** is a delete that the store makes for the client, and the only thing that a wall clock decides. While at most
one machine's clock is wrong, it is never early and never takes a write made after the deadline. A saved renewal always holds.
Short of that, what a read that was not degraded has shown as expired stays so. Emptying a cart drops its deadline.

**Objects** are Dynamo's opaque values. Concurrent puts are siblings. Read-then-write clients leave at most one sibling
each. Blind puts pile up by definition: each is kept, costs the same as the first, and is read in pages.

## 4. The starting design

Version 0.1 was built from this design, which follows Amazon's Dynamo (DeCandia et al., 2007). Parts of it had been
checked with small Python models, and other parts had not. The last column says what became of each part.

| Part | What the design said | What became of it |
|---|---|---|
| Causality | Every unit in a cart, and every version of an object, is a *dot*: an actor and a counter. A key's *row* holds two sets of dot ranges, *live* and *seen*. A write, a hint and a context are all rows, and there is one merge. A deleted key keeps its row. | Kept, with [one list in place of two sets](rows-and-lanes.md). `set` [was redefined](assignments.md). |
| Issuing dots | The coordinator gets a write's dots from the key's nearest owner, and then sends the same delta to every replica. So a key has few actors, and failing over never applies a write twice. A node takes a new actor at every start, because its disk may be old. | Kept. Actors became [per partition](rows-and-lanes.md#actors-are-per-partition). |
| Hot carts | A busy line gets a block of counters, so that its adds extend one range. In the model, 6 million writes to 20 items left 60 ranges with that rule and 4.8 million without. | Blocks became [lanes](rows-and-lanes.md#keeping-a-hot-cart-small), and requests are [batched by key](convoys.md). |
| Client retries (not modelled) | Replicas remember recent idempotency keys, and a retry should end up as the same delta. The design warned of two traps: the first attempt may survive only on a crashed coordinator's disk, and deleting one of two copies is unsafe once shoppers have seen them. | First [agreement beforehand](idempotency.md), then [merging afterwards](twins.md). |
| Old actors (not modelled) | Once every member vouches that nothing older than some epoch is undelivered, rows may forget their dead dots from before it. | [Shown to be unsafe, and left out](shedding.md). |
| Reads | Ask the nearest R replicas, merge, answer, and repair what differed. Hedge early. Avoid TCP's stall behind one lost packet. | Kept, [over datagrams](transport.md). |
| Hints and repair | A fallback stores hints as ordinary rows, merged by key. Each partition has a Merkle tree that is updated with every write. One mechanism paces all background traffic. | Kept. See [what they send](background-bytes.md) and [pacing](pacing.md). |
| Placement | 16,384 fixed partitions, chosen by Redis Cluster slot. Each data center has its own ring of virtual nodes, with a cap on any node's share. Placement is a pure function of the gossiped member list, so joins need no leader. | Kept, with [evenly spaced partitions and a tighter cap](placement.md). |
| Catching up (not modelled) | After every start, a node compares its data with N−W+1 other owners before it counts towards read quorums. A new owner does so with N−W+1 *previous* owners. | [Replaced](catching-up.md), because a node cannot know who the previous owners were. |
| Storage | One embedded engine for each node, with one fsync for many writes. After damage, a node keeps what is readable and catches up. | [RocksDB behind our own log](storage-engine.md), with [our own salvage](disk-damage.md). |
| Code | Protocols are state machines that take events and return effects, so the server and the simulator run the same code. | Kept. See [the simulator](simulation.md). |

### Designs rejected before any code

| Design | Why not |
|---|---|
| Dynamo's truncated vector clocks | Truncating a clock breaks P3 and P4. |
| Riak's cap on siblings | It refuses writes, which breaks P2. |
| A counter for each line inside a map, as in Riak | A remove that is concurrent with an add brings the removed quantity back. |
| Forwarding the write to a replica, which numbers and applies it | If that replica goes silent, the retry through another one is a second write. |
| Every coordinator as its own actor | A hot cart would gain 600 actors. |
| One clock for each partition and no tombstones, after DottedDB | This was our first choice, and its model passed 20,000 random schedules. Hand-written schedules then broke it: a delete did not remove its version's ancestors, and a previous owner lost deletes. Also, copying 200,000 carts split the clock into 667,000 ranges, and any lost row would read as a delete. We learnt that random search alone is not enough. |
