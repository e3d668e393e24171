---
topic: Carts and causality
summary: "a chosen item name could hide a write from repair, so clients' bytes are hashed with SipHash under a secret key."
---

# Hashing clients' bytes under a secret key

*2027-01-04. Status: current.*

**Decision.** Every hash of bytes that a client chose is SipHash under a secret key. Row digests, and keys' positions on
disk, use SipHash-2-4 under the cluster's `hash_key`. Hash tables in memory use SipHash-1-3 under a key that each
process draws when it starts. This took the disk and wire formats to version 2.

## The problem

Version 0.1 compared rows by XXH3, a fast hash with no key, and its README said that clients had to be trusted not to
craft collisions. But shoppers choose item names, and shoppers are not trusted clients. We ran two attacks on real
nodes:

- Twenty seconds of search found an item name, made of letters and digits, whose addition left a cart's digest
  unchanged. An owner that missed that add never received it, because repair saw equal Merkle trees and reads saw equal
  digests.
- Eight chosen bytes make one of XXH3's multiplications zero, which hides the next eight bytes. So keys with the same
  hash cost nothing to make. They shared a bucket in every hash table, and equal rows under two such keys cancelled each
  other in the Merkle tree's XOR.

## Which function

The table gives the instructions for one hash, counted by callgrind.

| Input, in bytes | 24 (a key) | 150 (a cart) | 1,000 | 16,000 |
|---|--:|--:|--:|--:|
| XXH3, as before | 41 | 223 | 828 | 9,706 |
| Keyed BLAKE3 | 629 | 1,607 | 7,887 | 56,351 |
| AES-CMAC | 293 | 815 | 4,258 | 65,141 |
| **SipHash-2-4** | 230 | 747 | 4,378 | 68,128 |
| SipHash-1-3 | 167 | 474 | 2,607 | 40,107 |

At the sizes that matter, SipHash-2-4 costs under half as much as BLAKE3. AES-CMAC is about level with it, but only on
processors with AES instructions. SipHash-1-3, which Rust's own hash tables use, has a smaller safety margin, so we use
it only where a restart would undo an attack. BLAKE3 wins above some kilobytes, but that did not seem worth a second
function in the format.

## Which key

| Option | Verdict |
|---|---|
| Derive it from the peers' secret or the context key | Both are meant to be changed, whereas every row's place on disk depends on this key. |
| Draw it when the cluster is founded, and gossip it | A node accepts writes before it has met any other node. |
| **Give it its own line in the cluster file** | Chosen. Restoring a backup needs that file anyway. The key's fingerprint is part of the cluster's identity, so a node with a different key is refused, instead of finding every cart empty. |

The key cannot be rotated. Someone who has stolen the cluster file, and can also write to the store, can still craft
collisions.

The key for hash tables belongs to the process, as in Redis. That lets a cart's key be hashed once, when it is parsed,
instead of at each table that the request passes through. It is the protocol's only global state. The server sets it
first thing, and the simulator leaves it at zero so that runs stay repeatable.

## How many bits

Digests stay at 64 bits. The birthday bound does not apply, because a digest is compared only with one for the same key
or range, or with a list of at most 1,024. So a comparison is wrong once in 2⁶⁴, or once in 2⁵⁴ at worst. Doubling the
width would add 33 MB of Merkle leaves to each node of a small cluster. Idempotency ids are looked up among all the
others, so they have 128 bits.

Combining digests by XOR is safe only while they are secret, since any 65 known digests have a subset that cancels out.
No digest appears in any answer to a client or an operator, and messages between nodes are encrypted. [Repair's 21-bit
hashes](background-bytes.md#repair) are cut from the keyed ones with a salt.

## What it costs

A row used to be hashed before and after each write, and at each read. Its digest is now cached with it, so each version
is hashed once. On one node with 2,000 cached carts, and five reads to two adds, an operation went from 25,104
instructions to 26,785.

We were surprised to find that about 490 of those 1,681 extra instructions went on hashing an empty string, in the key
of the table of shared reads. Empty strings are now skipped.
