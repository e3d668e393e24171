---
topic: Clients and operators
summary: "a merged unit's dot is worked out from the guest's, so merges count once with no plan and no idempotency key."
---

# Merging carts by deriving their dots

*2027-01-05. Status: current, but grafts alone were not enough. A merge now [claims its lines first](bugs/merge-of-a-guests-cart.md), and heeds its idempotency key.*

**Decision.** A merge gives each unit that it moves a dot that is worked out from the unit's dot in the guest's cart. We call that write a *graft*. Two merges that saw the same unit bring
the same dot, so it counts once with no plan, no idempotency key and no time limit. The price is a few bytes for each merge, which stay in the shopper's cart for good.

The code is in `causal/src/graft.rs` and `api/src/merge.rs`. It replaces [the stored plan](merging-carts.md).

## The problem

The first design added the guest's lines with an ordinary write and an idempotency key. It could add them twice in two cases:

- A second login merged the same guest, with another key, before the first had finished.
- Two attempts did not see each other's plan, read different lines, and reached different owners.

A shopper with two tabs, or a shop that retries through another data center, can cause either. Both have one cause: the new units had no connection to the ones they came from, so nothing could tell
that two writes had moved the same mug.

## Options

We weighed these on paper, and built the last.

| Option | Verdict |
|---|---|
| Finish any plan that is found, whatever its key | It fixes the first case only if the second merge sees the first plan. |
| Make the idempotency key from the dots that are moved | Equal plans count once. Plans that overlap in part, such as 2 mugs and 12 mugs, still add up. |
| Store a plan, read again, and give way to a rival | Neither attempt can know whether the other has gone ahead. That needs agreement, which a cut-off data center cannot reach. |
| An idempotency key for each unit | It is exact, but 1,000 lines would take thousands of writes and records. |
| **Derive the dots** | Chosen. The row's one merge already counts a dot once, and keeps it dead once it is removed. |

## How the dots are derived

A dot keeps its lane number and counter, under an actor that is a hash of the guest's key and the original actor. So nothing depends on what else a merge happened to read.

A quantity that the guest *set* must be *added* to the shopper's, so that one dot becomes a lane of that many units. Of concurrent sets only the largest is brought. The others are brought as dead, in case an
earlier merge saw only one of them. The duplicate of a retried add is treated in the same way.

## What it costs

| | Stored plan | Graft |
|---|---|---|
| Reads and writes | 1 and 3, of which 2 first ask an issuer for dots | 2 and 2, of which none does |
| Left behind by an attempt that stops | A hidden copy of the lines | Nothing |
| Bytes that stay in the shopper's row, for a guest who added four lines | None | 10 |
| The same, for a guest who set them | None | 19 |

The sizes come from `a_merge_leaves_few_bytes_behind`, and are the same in every run. A shopper who merges a cart every week gains up to 1 KB a year, in the row and in its context. We accepted that
because a doubled line is a wrong answer, and a longer context is only a cost.

The second read is of the shopper's cart. Issuers are the ones who notice that a cart may be full, and a graft asks none, so the merge checks the limit itself.

## What changed for clients

A retry used to repeat the first attempt exactly, and leave later writes with the guest. Now it moves whatever the guest has by then. No unit is lost or doubled either way.
