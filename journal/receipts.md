---
topic: Carts and causality
summary: "an idempotency record is the value of a dot, so whatever moves rows moves it too."
---

# An idempotency record is the value of a dot

*2027-01-08. Status: current. It replaces the delivery of records in [merging retried writes](twins.md).*

**Decision.** A keyed write takes one more dot, a *receipt*. The dot is in the row, and its value, which says which request took which dots, lies beside the row.
No store takes the dot without the value. So deltas, pulls, walks of trees, handoff and reads carry receipts, and nothing else does.

## The problem

A record travelled apart from the dots that it was about. Eight rules and five states (unconfirmed, undelivered, unsettled, recent, dormant) kept them roughly together, in over
1,600 lines, with a verdict after every keyed write and a second fsync before it. [Retries still counted twice](bugs/retry-counts-twice.md) after old disks,
[and on an owner that had a row by repair](bugs/settled-twin-travels-alone.md). For 65 minutes after a restart every record was sent to every owner, so [a drained cluster never settled](bugs/drained-cluster-does-not-settle.md).

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Where the dots are | A set of their own in the row, at two bytes for each issuer. Contexts, tokens, grafts and expiry leave it out without knowing of it | A lane among the others, which each of about forty uses of `dead()` and `seen()` would have had to filter. Keys in the row: six million for a hot cart after a 20-minute split |
| Many lacking receipts | Pages of 2,048, each in a row that has only their dots. Each is an ordinary merge, so nobody keeps state, and any source can go on | Values held aside until the row comes, which needs a second record of what is held |
| Values on disk | By id, and by dot in runs of up to 32 that came together. Both are written blind | One entry for each cart, rewritten at each write, which needs the two indexes anyway for hot carts |
| A read of differing copies | The asker says where its lanes end, in about four bytes each, and the answer has up to 256 values beyond. Otherwise a second round fetches them | A cache of recent receipts, which is the old `recent` state again |
| A receipt that is only in memory | An answer has those that a crash would erase, and they go in the context | The second fsync |
| A write that meets its twin | It is answered. A read compares receipts if no copy has both | Storing it again with the aliases, which made retries late across a continent |
| Old records | Each holder numbers them under a fresh actor: 65,536 entries as the disk opens, and 256 at each beat. The rest are found where they lie | All at once, which is 11 GB in memory at the target. Dots worked out from the write's own, which all holders would agree on, but which leave a run for each record |

Pages let a copy have a receipt without its write. `store/receipts/tests.rs` checks on real stores that each copy still counts each request once, with pulls that break off and disks that are put back.

## Measurements

One run each, with the development profile, on three cores of a busy machine that the load generator shared. So the times are rough.

| | Figure |
|---|---|
| A rejoin after 300,000 keyed writes to 5,000 carts, beyond one after plain writes | 33 bytes a write, and 18 after a rolling restart |
| A keyed write in the simulator | The same four messages as a plain one, and 46 more bytes to each other owner |
| A leave after 919,000 keyed writes | 35 bytes a write, rows included. A record alone took 86 |
| Operations for each second of CPU, keyed against plain, on three nodes | Holiday mix at 6,000 a second: 91%. Adds to many carts at 2,500: 70%. One cart at 5,000 adds a second: 85%, and 89% with 1,000 reads |
| The same with the cores saturated | 77%, 76%, 91%, and 81% with 5,000 reads |

So writes to many carts still miss the target of 80%. Each costs every owner two more entries and a lookup. Disk use has not fallen.

## What remains

- A read shows over sixteen attempts, every disk that has them is lost, they are removed, and then retried. Only a bounded context was left of them.
- If each of two copies lacks over 8,192 of the other's receipts, a read is degraded until a pull has ended, and [shows only one of them](uncompared-copies.md).
- A stand-in whose copy of a hot cart is full of gaps takes the owners' row with only the receipts of its gaps, since all would be a gigabyte. An owner that pulls that row before any other owner's, and has a twin of an older write, counts both until its next pull. That is [fixed](bugs/backfill-without-receipts.md).
- A salvaged disk cannot tell a lost value from one that has aged out. It forgets both kinds of dot and fetches them again, but only for the first 48 MiB of rows.
- A value's three hours begin again on each node that fetches it.

## Wrong guesses

- That a read need share nothing while its context has room. The size check relied on the sharing: a full cart would have refused the retry of a write that only stand-ins had. No story noticed, and one does now.
- That the actor for old records was fresh. It was made of the node's run, which is zero until the first disk is open, so every node had the same. An add that went through both sides of a cut, just before an upgrade, then counted twice: 5 of 5. It now comes from the node's seed.
