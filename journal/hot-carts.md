---
topic: Reads and writes
summary: "coordinators wait for a slow issuer, where all 600 used to number their own writes."
---

# A hot cart waits for its issuers

*2027-01-04. Status: current. A hot cart has since become [more patient](bugs/overload-grows-a-hot-cart.md).*

**Decision.** All coordinators of a key ask the same few nodes for dots, in the same order. A write to a hot key waits for an issuer that
is slow, and passes only one that is silent. Dots that a write does not use are cancelled reliably, and an issuer grants at most 64
requests for a key whose writes it has not yet seen.

## The problem

One cart took 5,000 writes a second through 600 nodes. When its owners were late, each coordinator numbered its own writes, which adds
an actor to the row for good. The row grew from 1 KB to 287 KB. A larger row is slower to store, so its owners became later still.

A row grows in two ways, and both had to be stopped.

- **Actors.** One for each node that ever issued the key's dots.
- **Gaps.** Dots that were granted and never stored split a run in two. A write that asks a second issuer leaves a gap at the first.

## Options

| Option | The row after the simulated `hot-cart` storm | Why not |
|---|--:|---|
| The old code | 18 KB and 360 actors after 25 s, still growing | |
| Only owners issue dots | 6.1 KB, 3 actors | The gaps remain. A node that is cut off from all the owners could not write. |
| Forward a hot cart's writes to one owner, which coordinates them | not built | It would also cut the packets. But it adds a message whose loss leaves the write's fate unknown, so it needs its own retries. It is the next thing to try. |
| **A short list of issuers, reliable cancellation and a window** | **2.0 KB, 9 actors** | Chosen. |

The last figure is for 150 nodes, and the others for 600.

The list is the two nearest owners, the key's first fallback in the coordinator's data center, the next fallback that answers a ping, and
last the coordinator itself. So a cart has about three issuers in each data center, however many nodes coordinate it.

The window exists because an issuer that wakes from a stall used to grant every request in its queue. Their coordinators had long gone
elsewhere, so each grant was a gap until its cancellation arrived.

## What we guessed wrong

The hard part was telling "the issuers are slow" from "I am cut off", since a write must wait in the first case and must not in the second.

- **We first asked whether any peer had replied lately.** A reply can be recent and still answer a request that is seconds old. Counting
  only peers whose replies were *prompt* is what works.
- **The node counted itself as a prompt peer**, so every overloaded coordinator concluded that only the issuers were at fault. Four attempts at other
  causes gave 51, 57, 43, 32 and 27 actors before we found this.
- **We thought that one cancellation was enough.** Under overload it is dropped like anything else, and its gap stays for good.

## What is left

On real machines with 600 nodes, the cart's context went from about 1.2 KB to 1.7 and 2.7 KB, in two runs through a power cut and a data center's outage. With the old link it had
reached 16 KB and ended at 6.9 KB. Its reads and writes still have a p99 of 0.6 to 1.3 s during faults, against a target of 100 ms.
