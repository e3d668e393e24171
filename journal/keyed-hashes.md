# Keyed hashes

2027-01-04. **Every hash of bytes that a client chose is SipHash under a secret key.** Row digests and key positions use
SipHash-2-4 under the cluster's `hash_key`. Tables in memory use SipHash-1-3 under a key that each process draws when it starts.
The disk and wire formats went to version 2.

## The problem

Version 0.1 compared rows by XXH3, and its README asked for clients to be trusted not to craft collisions. But shoppers
choose item names, and shoppers are not clients with tokens. Two attacks were run on real nodes:

- Twenty seconds of search found an item name, of letters and digits, that left a cart's digest unchanged. An owner that missed
  that add never got it: repair saw equal trees, and reads saw equal digests.
- Eight chosen bytes zero one of XXH3's products and hide the next eight, so keys with one hash cost nothing to make. They
  shared a bucket in every table, and equal rows under two of them cancelled in the tree's XOR.

## Which function

Instructions for one hash, by callgrind, less the loop's own:

| Bytes | 24 (a key) | 150 (a cart) | 1,000 | 16,000 |
|---|---|---|---|---|
| XXH3, as it was | 41 | 223 | 828 | 9,706 |
| Keyed BLAKE3 | 629 | 1,607 | 7,887 | 56,351 |
| AES-CMAC | 293 | 815 | 4,258 | 65,141 |
| **SipHash-2-4** | 230 | 747 | 4,378 | 68,128 |
| SipHash-1-3 | 167 | 474 | 2,607 | 40,107 |

SipHash-2-4 costs under half of BLAKE3 at the sizes that matter. AES-CMAC is level with it, but only on processors with AES
instructions. SipHash-1-3 is what Rust's own tables use; it has less margin, so it guards
only what a restart would mend. BLAKE3 wins above some kilobytes, which did not seem worth a second function in the format.

## Which key

| Option | |
|---|---|
| Derive it from the peers' secret or the context key | Both are meant to be changed, and every row's place on disk depends on this one. |
| Draw it at founding, and gossip it | A node takes writes before it has met anyone. |
| **Its own line in the cluster file** | Chosen. A backup is restored with that file anyway. Its fingerprint is in the cluster's identity, so a node with another key is refused and does not find every cart empty. |

It cannot be rotated. Whoever has stolen the cluster file, and can also write, can still craft collisions.

The key for tables is the process's, as in Redis, and not the cluster's. That lets a key be hashed once, where it is parsed, and
not at each table that a request passes. It is the protocol's one piece of global state. The server sets it first thing,
and the simulator leaves it at zero, so that a seed still repeats.

## How wide

Digests stay at 64 bits. The birthday bound does not apply: two digests are compared only when they stand for the same key or range,
or against a list of at most 1,024, so a comparison errs once in 2^64, or 2^54 at worst. Doubling them would add 33 MB of leaves to a
node of a small cluster. Idempotency ids are looked up among all others, so they have 128 bits.

XOR is safe only while digests are secret, since any 65 known ones have a subset that cancels. None is in any answer to a client or
an operator, and messages between nodes are encrypted. Repair's 21-bit digests are cut from the keyed ones with a salt.

## What it costs

A row used to be hashed before and after each write, and at each read. Its digest is now cached with it, so each version is hashed
once. On one node with 2,000 cached carts, five reads to two adds, instructions for an operation went from 25,104 to 26,785.

**A surprise.** Of the 1,681, some 490 went on hashing an empty string in the key of the table of
shared reads. Empty strings are now skipped.
