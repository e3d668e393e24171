---
topic: Clients and operators
summary: "a strict checkout cedes what is in doubt before its verdict, so that no doubt is left for its answer."
---

# After its first write, a checkout or a merge finishes or says "unconfirmed"

*2027-01-10. Status: current.*

**Decision.** Each errand has one exit, at which a failure after a write that others may build on becomes `Inexact::HalfDone`. A strict one is never degraded: without a majority it fails so, and a retry settles it.

## The problem

"Nothing was written" was true of a step, and was said of [a checkout](bugs/refused-checkout-empties-the-cart.md) or [a merge](bugs/refused-merge-moves-the-lines.md). And `strict` [covered only the first read](bugs/strict-checkout-sells-twice.md).
The searches always retried with the same key, which mends the first, and judged `strict` only on reads.

## Options

Only those in bold were built.

| Where the guard goes | Verdict |
|---|---|
| On each client's requests, in the front door | A connection's commands overlap, so it needs a value for each command. It cannot know that a proposed claim binds nobody, or that a withdrawal came in time. The simulator would not run it |
| **In the errand** | One exit each, which the simulator's households run |

| A strict checkout in doubt | Verdict |
|---|---|
| Answers `degraded` | The manual promises a 503 |
| Fails whenever it would be degraded | The doubt is stored in its ballot, so every retry fails too, and the lines reach no order |
| Cedes after its verdict | That verdict may have been answered |
| **Cedes before its verdict, and trusts the verdict** | Below |

| Doubt | A strict checkout now |
|---|---|
| No majority, at any step, or a degraded last write | Fails. Its bid or verdict keeps the lines for the retry |
| A line was removed, perhaps with a merge's claim | Cedes it. So does any other checkout |
| A stopped merge cannot be finished | Fails before it bids. The sweep ends that claim if the other cart cannot take the lines |
| Another checkout's answer has a line that has returned | Leaves it in the cart, while that record lasts |
| A rival turns up after the verdict | Answers. That rival was degraded, and has said so |

## Why a verdict can be trusted

Its lines were in a bid that was on a majority, and a read after that showed no rival for them. Any later rival that is not degraded sees the bid. That is enough only if the bid reserves its lines until the answer.
It did not: a request reserved what its *leading* verdict had, and that may be on one owner while a later attempt takes up an earlier verdict with more lines. Answers with two attempts said `degraded` for that.
A request now reserves the lines of every verdict, and of every bid that has no verdict of its own. With one attempt that is the same as before.

## Wrong guesses

That a merge's withdrawal on a majority is enough. A checkout may have begun to finish the merge just before. That one saves its own claim and then reads, so a read after the withdrawal sees it, or it sees the withdrawal.

## What it costs

- A strict checkout whose last write is degraded fails, although its lines are certain. A read on the other side would still show them.
- Two merges of one guest that race into different carts may get 503 `unconfirmed`, where it was 409. The loser cannot tell who has moved the lines. Its retry answers 200.
- A checkout that is never retried still keeps its lines, once another has finished it.
