---
topic: Carts and causality
summary: "claiming dots on a majority cost a round trip, and doubled writes when no majority was in reach."
---

# Applying a retried write once, by agreeing on its dots first

*2027-01-04. Status: superseded by [merging the attempts afterwards](twins.md). The code was removed in `d5ffe36`.*

**Decision.** In version 0.1, each attempt at a write with an idempotency key first recorded a *claim* to its
[dots](words.md#causality) on a majority of the key's owners. If it found another attempt's claim, it adopted
those dots. This cost an extra round trip, and it failed whenever no majority was in reach, which is why we replaced it.

## The problem

A retry must end up as the same delta as the first attempt, even if any one node crashes or pauses. [The starting
design](starting-design.md#4-the-starting-design) named two traps. The first attempt may exist only on the crashed
coordinator's disk. And it warned that two copies of a write cannot be reconciled once shoppers have seen them.

## Options

We weighed these on paper, and built only the last.

| Option | Verdict |
|---|---|
| Derive the dots from the idempotency key | This needs no memory or extra round trip, and is exact through any failure. But each such write becomes its own actor, which adds about 12 bytes to the row for good: 36 MB after ten minutes of a hot cart. |
| Ask the issuer whether it has seen the key | Free, but the issuer is usually the coordinator, which is the node that crashed. |
| Send the key along with the delta | The retry can then find the first attempt on any replica that received it. That fails when the first attempt is on one dead disk, or when a paused coordinator wakes and sends it late. |
| Run Paxos on the dots, among the owners | Correct, but prepare, accept and store are three round trips. That is 84 ms between east and west with central out, against a target of 100. |
| **Claims** | Chosen. An attempt goes ahead when a majority of owners know of no competing attempt with other dots. Otherwise it takes the competitor's dots and claims again. With no competitor this is two round trips, and it needs no ballots. |

The safety argument was four sentences at the top of `coordinator/claim.rs`.

## What it cost

A keyed write that added units took one more round trip and one more fsync, and other writes paid nothing. The claim
waited for every owner that was replying, not just a majority, so that a retry would hear of a first attempt that only
the farthest owner knew about. Claims were kept on disk, in generations of three minutes, so they took no memory and
survived a crash.

With no majority of owners in reach, the write had to be saved anyway, because writes are never refused (P2). It then
relied on the nodes that it could reach, and could count twice. We documented that as an exception. [The
successor](twins.md) shows how often it happened.

## Wrong guesses

- **That the first claim to reach a majority could win.** With one owner down, and the other two each holding a
  different first claim, neither attempt can tell whether the other has won, and both give way. This is the same
  collision as in Fast Paxos. We removed it by recording every attempt's claim, and letting an attempt that had *not*
  gone ahead replace its own.
- **That "the lower dots win, unless the competitor has stopped changing" was enough.** It is right for two attempts and
  wrong for three, as the simulator found. Beside one attempt that had gone ahead, the other two swapped dots until they
  ran out of rounds. We made a replica name the attempt whose delta it already had, which settles the matter. Failing
  that, every attempt preferred the competitor that had gone unchanged longest, which is an order that they all come to
  agree on.
