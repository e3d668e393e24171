---
topic: Carts and causality
summary: "a cart is always one row, and a write that would grow it past 1 MiB is refused."
---

# A cart has a size limit, and one form

*2027-01-04. Status: current.*

**Decision.** A cart is always one row, and the cluster file limits its size, to 1 MiB by default. A write that would grow a
cart past the limit is refused as the client's error, but only if a read made at that moment shows the cart full. The second
form of a cart, which kept a large one's fields beside its row, is removed. The last commit that has it is `0442714`.

This supersedes [large-carts.md](large-carts.md) and [lost-labels.md](lost-labels.md).

## The problem

The contract used to say that no size may refuse a write. A cart could therefore grow until handling its row stopped the
node, so we built a second form for carts over 64 KiB. It needed its own reads, repair, garbage collection, salvage, contexts
and worker threads, four kinds of message, and an exception to the promise that a write appears whole.

It also had bugs of its own. It used the empty field name to mark a missing name, so an `HSET` of that field could make a
write that every replica rejected, and 61% of another client's adds to that cart failed with it. `HLEN` on a cart of 500 MiB
took a node to 2.2 GiB. No shopper has such a cart, so we changed the contract instead.

Removing the second form deleted 3,793 lines and added 406, tests and documents included. One rule went with it that we had
not expected: a node no longer waits for replies from a removed member, because nothing is asked of one any more. The disk
format is now version 3, and a directory of version 2 is refused, since it may hold fields where this code would not look.

## Who decides that a cart is full

No node knows a cart's size. Only the last of these options was built; the others break a promise on paper.

- *Each replica refuses to merge past the limit.* Replicas get writes in different orders, so they would never agree again.
- *The issuer refuses.* It has the row at hand, so this is free. But its copy may have missed a clear, and it would then
  refuse a shopper whose cart is empty.
- *The coordinator reads before every write.* That is right, but it costs every add a round trip.
- **The issuer doubts, and the coordinator reads** (chosen). An issuer answers `MayBeFull` when a write could take its copy
  past the limit. For an ordinary cart it rules that out from the row's length, without looking at a line. Only after that
  answer does the coordinator read the cart and decide. The rules are in `coordinator/size_check.rs`.

Four details took thought.

**A retry must not be refused** if its first attempt was stored, because "nothing was written" would be false. The record of
that attempt may be on one owner alone. So before a write with an idempotency key is refused, it asks each other owner for
dots, and an owner with the record grants the recorded ones. The owners are asked one after another. Asking them all at once
would save a round trip, but several might then issue dots, and the unused ones would be gaps in the row.

**The check has a deadline.** An ordinary read waits as long as its owners are alive, but a write is promised an answer in
2 s. So a write that is still undecided at 700 ms is accepted. A fixed deadline would let a cart that had become too large to
read in time grow for ever. So the issuer says how far its copy is over the limit, and the read gets 2 s more for each MiB.

**Changing a quantity is never refused.** Values count towards the size, so setting 9 to 10 grows a cart by a byte, and
the plain rule would stop a shopper from editing a full cart. A write that only gives whole numbers to existing lines is
therefore always accepted. Equal values in one line count once, so sending a `set` again is no growth either. ([That was a bug.](bugs/equal-details-count-once.md))

**The limit can be at most 8 MiB.** A row travels in one message of at most 64 MiB, which leaves room for seven sides of a
split that each filled the cart. ([Messages have since lost that limit.](bugs/large-row-never-travels.md)) An HTTP body may have four times the limit, so that such a cart's context can be sent back.

## What a full cart costs

This is the CPU time of the busiest node's thread for one request, in milliseconds, with six nodes and a release build. Each
figure is the median (least–greatest) of three runs of 15 requests. The coordinator is not an owner, so it is sent whole rows.

| Cart | Add to a line | `HGET` | Whole read over HTTP | Remove, with a context | Refusal | Context |
|---|--:|--:|--:|--:|--:|--:|
| 1 MiB, 26,214 lines | 2.1 (1.9–2.2) | 1.1 (1.0–1.4) | 6.8 (6.3–8.6) | 4.2 (4.0–4.4) | 1.8 (1.8–1.9) | 729 KB |
| 1 MiB, 1,024 lines | 1.3 (1.3–1.3) | 1.5 (1.4–1.6) | 6.6 (6.0–6.9) | 0.5 (0.4–0.5) | 1.3 (1.3–1.7) | 38 KB |
| 3 MiB, 78,643 lines | 5.0 (5.0–5.3) | 4.4 (4.2–4.5) | 26.4 (19.6–28.7) | 15.4 (15.1–16.0) | 7.7 (7.4–7.9) | 2.2 MB |
| 3 MiB, 3,072 lines | 3.4 (3.2–3.6) | 6.8 (6.4–7.8) | 20.1 (19.7–22.9) | 1.3 (1.3–1.4) | 7.8 (7.1–8.6) | 115 KB |

These were taken before the size of a cart stopped comparing names, which can only have made a refusal cheaper.

One request for a full cart thus delays others by a few milliseconds, and we removed the worker threads. Many at once still add
up: 36 clients that send to one full cart as fast as they can keep every node's thread busy. Requests for one key share their
reads and writes, which bounds the queue, but other carts do wait in it.

## Where the limit leaks

Doubt never refuses a write, so the limit is not exact. [Known defects](../docs/concepts.md#large-carts) lists the
cases. We expected two of them to let a cart run away, and tried each once on six nodes:

- 120 clients each set values of 900 KB in one empty cart, for 6 s. Every write is judged alone, so we expected dozens to get
  in together. Two did.
- 36 clients sent new lines to a full cart as fast as they could, so that its owners were slow and fallbacks issued dots. Of
  31,520 writes, 96 got in. With writes of 224 KB beside a flood of reads and adds, none of 2,331 did.

The widest leak is by design: while one of a cart's owners is down, every write with an idempotency key is accepted.
[That leak, and the one for concurrent writes, have since been bounded.](bugs/writes-pass-the-limit.md)
