---
topic: Testing
---

# The journal's words

*2027-01-10. Status: current.*

[Concepts](../docs/concepts.md) introduces the main ideas in order. This page has the words of the code and the journal. [The manual's glossary](../docs/glossary.md) has a user's.
[The map to the Dynamo paper](../docs/dynamo.md) relates them to the paper's, and [a few words](#words-with-two-meanings) still have two meanings.

## Replication

| Term | Meaning |
|---|---|
| **N, R, W** | A key has N copies. A read waits for R of them, and a write for W. The defaults are 3, 2 and 2. |
| **Node**, **member** | A node is one Cartwheel process with its disk. A member is a node's name in the *member list*, which gossip spreads. One *machine* may run several nodes. |
| **Partition** | One of the fixed, equal slices of the key space. There are 16,384 by default. A break in the network is a *cut* or a *split*. |
| **Ring** | The rule that assigns partitions to nodes, by consistent hashing. Every node computes it from the member list. |
| **Owner** | One of the N nodes that the ring assigns to a partition: in Dynamo's words, the first N of the preference list. The oldest commits say *home*. |
| **Fallback** | A node that stores a write in place of an owner that is not answering. Counting it towards W is a *sloppy quorum*. Old commits call any fallback a *stand-in*. |
| **Stand-in** | A fallback that keeps a partition's rows for as long as the partition has fewer than N owners. |
| **Graft** | The write that adds one cart's lines to another. Its dots are worked out from the source's, so two grafts of one unit count once. A **move** is the record of one that release 0.3.0 left in the source's row. |
| **Standby** | A value that a merge brings in case the shopper has none. It shows only while she has none. |
| **Lease** | One owner's permission for another to cast its vote in reads, for a fraction of a second. The first is the *grantor*, and the second the *holder*. Version 0.1 used the word for an allocation of dots. |
| **Timekeeper** | A node on another machine in a holder's data center, whose clock times the holder's leases too. The holder asks it before each local read, and before it confirms a write. |
| **Hint**, **handoff** | A hint is the data that a fallback holds for an owner. The owners pull it, after which the fallback *releases* (deletes) its copy. A previous owner gives up its partitions in the same way. Older entries call that handoff. |
| **Entry**, **coordinator** | The node that a client's request reached, and the part of it that turns the request into reads and writes. |
| **Home** | The node that numbers and saves a key's writes for one data center, normally its owner there. |
| **Full**, **short** | A write is full when W voters have it on disk, and otherwise short. A client is told that a short one is degraded. |
| **Crowd**, **relay** | A crowd is many entries that ask for one key. Each has one of a few relays [read it](relays.md) for all. |
| **Outpost** | A member that takes the writes for which an owner and its stand-ins are [too slow](outposts.md). |
| **Holder**, **backer**, **follower** | A holder keeps a short write, and tells the members, whose reads then ask it. A voter that has all its writes backs it, and is asked in its place. In a large cluster it tells only its followers, which read its partitions. |
| **Pair**, **cover** | While one of three owners is away, the other two count toward a write only together. Each that has synced from the other is a cover: it has every write that was not degraded. |
| **Caretaker** | A previous owner that counts toward reads until its successor *relieves* it. |
| **Shipment** | The writes that a home saves together, with one request to each node. In `repair/`, a partition's rows, sent in bulk to an empty node. |
| **Pull** | Reading a peer's log of changed keys from a cursor, and fetching the rows that differ. A *walk* compares Merkle trees instead. |
| **Job** | The Redis commands of one connection that wait for one key, and share one read and one write. |
| **Errand** | A request of several steps: a merge or a checkout. In `serve/`, a write's way from its entry to a home. |
| **Replica** | A node that holds a copy of a key, whether as an owner or not. |
| **Saved** | Fsynced on W different nodes. |
| **Degraded** | A write that needed a fallback, or a read that heard from fewer than R caught-up owners. A `strict` read fails instead of being degraded. |
| **Slow**, **down**, **unreachable** | What a node concludes about a peer from its own requests. A peer that is *down* is only asked last. After seconds of silence it is *unreachable*, and operators are told. |
| **Ballot** | One poll for the reads of many keys that have the same owners. It is the first round of every read. |
| **Convoy** | Writes to one key that a coordinator sends as one batch. This is request coalescing. |
| **Sync** | A node compares a partition's Merkle tree with a peer's, and fetches the rows that differ. Making a write durable on disk is an *fsync*. |
| **Repair** | The syncs that every pair of replicas makes at an interval: in Dynamo's words, *anti-entropy*. *Read repair* updates the replicas that a read found behind. |
| **Pacer** | What slows background work down when clients' requests run late. |
| **Catching up** | The syncs that a node makes after every start, and for each partition that it gains, before its copy is trusted. |
| **Vote** | A replica *votes* once it has caught up: its answers count towards R. There is no election. |
| **Moved in** | An owner has moved in to a partition once it has first caught up on it. Unlike voting, that lasts through restarts. |
| **Previous owner** | A member that has lost a partition in a change of the ring, and may still hold writes that the new owners lack. |
| **Guide** | An owner that votes, or the last to have voted, which can tell a new owner which previous owners it must catch up from. |
| **Panel** | The members, up to seven in each data center, that a node asks whether it has missed a removal when it may be cut off. |
| **Census** | Syncs with every member, which an owner makes when there is no guide and too few owners have moved in. |
| **Settled** | A node that has nothing to catch up on or hand off, and no row that repair has put off or has failed to fetch. |
| **Founding** | The first start of a new cluster, when its empty nodes agree that there is no older data to wait for. |
| **Seed** | An address that a starting node contacts to find its cluster. |
| **Number** | A member's place within its data center, from which its partitions follow. It is *provisional* until the member has *claimed* it in its record. |
| **Mirrors** | Nodes in different data centers that have the same number, and so own the same partitions. |
| **Incarnation** | Which process a member's name stands for. A later incarnation *replaces* every earlier one. |
| **Revert**, **witness** | A revert puts a running machine back to a memory snapshot. A witness is a peer that has heard from the node since the snapshot, and so can show it that it was reverted. |
| **Series**, **step** | A home offers or buries dots only after a near member, its witness, has acknowledged a later step in their session. The dots that one witness vouches for are a series, which replaced the *chain*. |
| **Channel**, **session**, **track** | The channel delivers items between two nodes in order and once, for as long as their session lasts. Large and background items have tracks of their own. |
| **Deadline**, **sweep** | A cart's deadline is the time at which it expires. From then on its lines are *hidden*, until the sweep *destroys* them. |
| **Absence** | A record of a disk that its member has gone from. It is *open* while a renewal may be on that disk and other absent ones alone. |
| **Horizon** | The time up to which every saved renewal has reached its owners. Only deadlines before it are swept. |
| **Stamp**, **birth** | When a line was made, and when the cart that it joined was born. A write is **amended** if its replicas show its stamp to be wrong. |
| **Shaken**, **orphan** | A deadline that a checkout may have missed, and one of those whose cart has no line left from when it was given. |
| **Spell** | Deadlines of one cart that follow each other without a break. The cart expires at the end of each. |
| **Slot** | The one place in the store's memory for a key in use, with its bytes and its decoded row. |
| **Cold read** | A read of something that is not in memory. Another thread makes it, and the step that needed it is then run again. |
| **Holes**, **whole** | A copy of a partition has holes if a salvage may have missed some of its rows. It is whole if it has voted, and has lost nothing since. |
| **Salvage**, **scrub** | Salvage rebuilds a damaged disk's store from whatever is still readable. The scrub reads all data in the background to find damage. |

## Between nodes

| Word | Meaning |
|---|---|
| **Link** | A node's encrypted connection with one peer. It carries *datagrams*, which may be lost, and *streams*, which deliver in order. |
| **Late**, **silent** | The channel's verdicts on a peer. A late one only changes where work goes. A silent one, after 1.6 s, is no longer told or asked. |
| **Strained** | Said of a node in a large cluster whose links stay full. It slows its probes, pings and repair. |
| **Reset** | The end of a link. Anything sent on it may be lost, and the next message makes a new link. |
| **Admission key**, **credential** | The operator's signing key, and its signature on one node's name, data center and public key. Removing a node *revokes* its credentials, and issuing it one that follows the removal *readmits* it. |
| **Informed** | Said of a node that has caught up on revocations since it started, or was paused or cut off for long. It gets there by an *inquest* among its seeds and members. A *hearing* asks them again before one peer is believed about a join or a replacement. |
| **Order** | An operator's word that a member is to leave or be removed, which the admission key signs. |

## Causality

| Term | Meaning |
|---|---|
| **Dot** | The unique name of one added unit, one assigned value, one ticket of a lowering, or one object version: an actor and a counter. A dot is unseen, *live*, *superseded* or *dead*, and only moves in that order. A dead dot is a tombstone. A superseded dot was replaced by a `set`, or offered for its line and never used: it no longer counts, but still names its field. |
| **Actor** | The identity under which a node numbers dots. A node takes new actors whenever it might have forgotten a counter, as at every start. |
| **Issuer** | The node that numbers a write's dots, normally the key's nearest owner. |
| **Allocation** | The dots that an issuer gives to one write. |
| **Row** | All that is stored about one key: which dots are live, what they stand for, and which are dead. Rows are a state-based CRDT, with a single merge. |
| **Span**, **run** | A span is consecutive dots of one lane. A run is a span whose dots are in the same state, stored as one entry. A row's size depends on its runs, not its dots. |
| **Lane** | One of an actor's counters. A busy line gets a lane of its own, so that its adds form one run. An actor that has opened all its lanes goes on in an *annex*, which is an actor derived from it. |
| **Line**, **field** | One entry of a cart: an item's name, with its quantity or value. |
| **Label** | What a live dot stands for: a field's name and, for a `set`, its value. |
| **Delta** | A write, expressed as a small row. |
| **Context** | The dots that a read saw, signed and given to the client. A write that carries it replaces exactly those. It does the job of Dynamo's vector clock. |
| **Token** | A *session token* is returned by a write, and passed as `after` to read that write back. An *API token* is a client's password. |
| **Outline** | A row's dots without their labels, which is enough to tell whether another replica lacks anything. |
| **Parcel** | A row together with its values, as it is sent between nodes. |
| **Keyed write**, **receipt** | A write with an idempotency key. It takes one more dot, its receipt, whose value says which request took which dots, and travels with the row. |
| **Claim** | A merge's or a checkout's record in a cart of the lines that it is taking. |
| **Siblings** | Versions of an object that were written concurrently, and are all kept. |
| **Bundle** | The sets of one request that has text or details. Of a field's concurrent sets, those in bundles *yield* to the latest of them. |
| **Shadow** | A dead dot which says that an emptying, and no mere removal, ended the dot that it stands for. |
| **Sign**, **flag**, **drop** | A dead dot which tells a deadline what it may have missed. A flag says that a degraded write ended a line or gave a deadline, and a drop that a deadline was killed. |
| **Trace**, **step**, **sequence** | A trace is a dead dot that stands for one write which ends lines. A step says which lines it ended and left. Traces form a sequence if each knew of all before it. |
| **Reprieve** | A note on details that a removal has left, which names the units for which it did. The details end when all of those are dead. |
| **Burial** | A note in a row that some dots, which it has yet to see, are dead if they are in certain fields. |
| **Seal** | Dead dots which say that every owner has all of an actor's dead dots, so that contexts leave those out. |
| **Attestation** | A dead dot which says that another is dead on W disks. Its *weight* says whether most owners were among them. |
| **Twins**, **aliases** | Twins are two attempts at one keyed write that were given different dots. Replicas make those dots aliases, which are paired dot with dot: each pair counts once and ends together. |
| **Lowering** | Taking an amount off a line, as a negative `HINCRBY` does. It takes a *ticket* for each unit, each with a *view* of what its read saw. A reader gives each ticket one of those units. |

## Testing and measuring

| Term | Meaning |
|---|---|
| **P1 to P5** | [The five promises](starting-design.md#2-the-promises). In short: saved writes are not lost; writes are not refused; reads are causally exact; deletes stay deleted; replicas converge. |
| **The target** | [11,667 operations a second on each one-core node](starting-design.md#1-the-job-the-measure-and-the-target), or 17,500 with a data center out, with read p99 of 50 ms and write p99 of 100 ms. |
| **Holiday workload** | The standard benchmark load: five reads to two writes, on carts of skewed popularity, in three data centers. |
| **Regional**, **continental** | Links between data centers with round trips of 12 to 28 ms, and of 40 to 80 ms. |
| **Worst window** | The p99 of the worst 10 s in the worst data center. Latency targets are judged on it. |
| **Open loop**, **closed loop** | An open loop sends at a fixed rate. A closed loop keeps a fixed number of requests in flight. |
| **Turn** | One pass of a node's event loop. |
| **Story** | A hand-written scenario that runs in the simulator as a regression test. Most are in `testing/sim/tests/traps`. |
| **History checker** | Checks a record of clients' requests and answers against the promises, with no knowledge of the store's code. |
| **Ledger** | The simulator's second checker, which reads every simulated disk after every fsync. |
| **Planted bug** | A deliberate bug that `scripts/planted-bugs` switches on in a copy of the code, to prove that some test fails. |
| **Version 0.1** | Commit `71258fb`. |

## Words of designs that are gone

Older entries use these.

| Word | Meant |
|---|---|
| **Retry budget** | What a node may send to one peer beyond the first try of each request. |
| **Hedge** | A second copy of a request, sent when the first is late. |
| **Marker** | A small message sent down a stream behind an overdue request. If its echo comes back before the reply, the request or the reply was lost. |
| **Dormant** | Of an idempotency record: safe although one owner lacks it, and so kept aside, to be delivered if another owner may have lost it. |
| **Unsettled** | Of an idempotency record on some node: not yet known there to be on a majority of the owners. It goes wherever its row goes. |
| **Recent** | Of an idempotency record on some node: settled in the last two minutes, although an owner may lack it. It still goes with its row, if there is room. |
| **Mark**, **bridge** | An owner's note that some fallbacks had a degraded write of a key, and a member that relayed such notes. Holders now tell the readers themselves. |
| **Chain** | What a series is now. |
| **Idempotency record** | What a receipt is now. It was stored and sent apart from its row. |

## Words with two meanings

| Word | Usually | But also |
|---|---|---|
| **Credential** | What admits a node to the cluster | In `api` and [the client guide](../docs/reference.md#limits), what a node's time and memory are shared by: one API token, or all the *strangers*, which are the connections that have yet to show one |
| **Deadline** | When a cart expires | In `timing.rs` and the write path, how long a node may take before it is late |
| **Fence** | The empty write by which a holder finds that enough voters have its rows, which are then *stowed* | In `identity/`, the time for which a replaced process is refused before its successor votes |
| **Holder** | A node that keeps a short write | The owner that has a lease, also called the *lessee* |
| **Grant** | An issuer's answer to a request for dots | In `leases/`, the giving of a lease |
| **Link** | The encrypted connection with one peer | The network between two data centers, which has a delay and a cap on background traffic |
| **Nameless** | A key that is known only by its hash | A row without its labels, that is, an outline |
| **Run** | Consecutive dots | The life of one process, from a start to its end |
| **Seed** | An address to contact at a start | In the simulator, the number that determines a whole simulation |
| **Slot** | A key's place in the store's memory | One of Redis Cluster's 16,384 slices of the keys |
| **Sync** | A comparison of Merkle trees | In `storage`, `runtime` and the metric `cartwheel_unsynced_bytes`, an fsync |
| **Turn** | One pass of a node's event loop | A Redis command's place in the order of its key's commands |
