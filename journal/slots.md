---
topic: The disk
summary: "rows stay decoded, and reach their batch with no allocation. Fetching slots ahead gained nothing."
---

# One slot for each key in use

*2027-01-10. Status: current.*

**Decision.** The store has one table, by a row's id. A slot has the stored bytes with the key's name, the digest and, for the latest keys, the decoded row. Decoded rows take a further quarter of `--row-cache-mib`.
A change is encoded into one scratch buffer, and copied over the slot's bytes and into a block that its batch shares, so it allocates nothing.

## The problem

The cache held bytes, and gave out copies. Short rows had four decoded places among them, so each step of a write decoded its cart again. A row's name was read from the engine, which made a cached row cold.
Fetching rows took 9.1% of an add, and storing one made five allocations.

## What each change gained

These are shares of one profile of three nodes: adds at 10,000 a second, or the holiday mix at 24,000, over 60,000 carts. The machine was overloaded, and the rest of the data path was changing too. Each is one run unless it has two figures, so a difference under half a point is noise.

| Change | Measured in | Before | After |
|---|---|--:|--:|
| Slots, with 4,096 rows decoded | Fetching rows, for adds | 9.1% | 4.5% |
| No allocations on the way to the batch | Taking and ending a batch, and staging, for adds | 2.4% of 150 µs | 2.0% of 127 µs |
| Decoded rows bounded by 32 MiB, where it was 2 MiB | Decoding stored rows, in the mix | 2.9%, 2.9% | 0.4%, 0.3% |
| The same | All of the store's work on rows | 15.2%, 14.5% | 12.8%, 12.4% |
| Looking a commit's entries up in a loop of their own | The engine's write buffer, for adds | 1.7% of 150 µs | 1.5% of 127 µs |

The second row includes the same trick for Merkle leaves, which fell from 0.55% to 0.2%. Nearly all the decoded rows of 60,000 carts fit in 32 MiB, so a larger set will gain less.

## What failed, or was not built

- **Fetching a ballot's or shipment's slots ahead** (`7cb89984`). Lookups fell from 1.4% to 0.7% and the trees from 0.5% to 0.1%, but the loop took 1.5%. The store's share was 12.8% and 12.4% without it, and 13.0% and 12.3% with it. A batch has few keys, and these were plain loads, not prefetches.
- **`O_DSYNC` in place of `fdatasync`** took 101 to 111 µs of CPU for a commit, against 117 to 126, in a loop outside the product. The fault tests hook `fdatasync`, so it stays.
- **Encoding once for each commit** was not built. A read of the key needs its digest, and so do the trees and the log of changes, which would then lag behind the rows. Encoding is about 3% of an add.
- **A journal of leaves** was not built. It saves only the write buffer's lookups, about 1% of an add, and needs a stored form.
- **Owners and deadlines are not in the slot.** A partition's set of owners is now one load from a table.

## Wrong guesses

- That a short row is decoded as fast as a decoded copy is fetched. That holds for a warm row. In a node a decode took about 3 µs, with its cold bytes and the freeing of the row that it pushed out.
- That the memory of the last key's hash was worth keeping. Hashing keys and rows together is under 0.5% of an add.

## Distance from the roofline

On a warm row, encoding, hashing, leaves and the log of changes take 1 µs for three replicas, and the log and flushes should take 3. After the first two changes they took about 9 and 7 µs.
The largest parts are encoding (4 µs, mostly hot carts' long rows), the two system calls of each commit (3 µs at 10,000 adds a second), and waiting for main memory. No run was long enough to show compaction.
