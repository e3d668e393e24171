---
topic: Carts and causality
summary: "two kinds of derived dead dots bound a hot cart's context through restarts, and its row through a cut."
---

# Seals and attestations

*2027-01-10. Status: current.*

**Decision.** A row notes two facts about its dead dots as further dead dots, under actors that are derived from theirs. A *seal* says that every owner has all of an actor's, so contexts leave them out.
An *attestation* says that a dot is dead on W disks, so the far side of a cut need not keep it as a burial. Neither changes an encoding. Both are made from level 14.

The figures are context lengths in characters, from one run each on nine real nodes of a crowded machine.

## Seals

[Restarts grew a hot cart's context](bugs/restarts-grew-a-hot-carts-context.md). An owner of a row of over 128 runs counts each actor's dead dots. Once every owner has that row on disk, it stores the counts that still hold.
A context leaves out an actor whose count fits. That is as safe as leaving out spent dots, and goes on holding through a cut. Twelve restarts gave 708, against 3,182.

Reading the first version showed two faults. It took any dot in a seal's lane number for a seal, though a merge of carts uses that lane too; the sealed actor must now be in the row. And short rows put seals in contexts, from where a clear could take them to a copy without their dots; they are now always left out.

## Attestations

[Edits that cross a cut](bugs/edits-across-a-cut-grew-a-hot-cart.md) leave burials, since a context's dead dot may be half of a request that was never saved.

| Option | 100 removals of 199 items | New items, 6,000 edits | 20 items, 20,000 edits | |
|---|--:|--:|--:|---|
| Release 0.4.0 | 8.5 million | 106,818 | 12,135 | |
| Take the oldest burials for dead | 21,530 | 6,151 | 3,910 | Half of a lost request can stay for good |
| Take any attested burial for dead | 2,366 | 2,091 | 1,999 | Half of a saved request can show until the heal |
| **The same, by the attestation's weight** | 2,338 | 2,806 | 1,859 | |

Three more were only reasoned through:

- **Leave a request's victims superseded until it is saved.** That is a second write for every clear, and expiry and erasure go by what is dead.
- **Keep a version vector for each field.** It is exact, and bounded for fixed items, but grows with each new one.
- **Trust a dot that has been dead for long.** A refused write can stay on one disk for any time.

A bounded form must know which removals are saved, and only a home finds that out. It already asks its replicas which of its dead dots they have, for updated contexts. So while an owner is silent, a cart's ninth removal and later ones ask that of all its unattested dead dots, and the next carries the attestations.
A dot that is dead on W disks ends up dead everywhere, so killing it early changes no final state.

It can change what shows meanwhile, beside an owner that has the dot live and lacks the rest of its request. So an attestation has one of two weights. If *most owners* had the dot dead, any owner may settle it.
If only *any W disks* did, an owner settles it when it has just merged a fellow owner's row and reaches most owners.

### What it costs

- Such a cart's dead runs double, in its row for good and in contexts until they are sealed or spent. Twenty lines went from about 750 characters to 2,000 in a cut.
- Nothing is attested until the silence is noticed. In the first case, with 15 removals a second, the context passed 400,000 before it fell.
- Edits that cross between two lone owners, in a three-way cut, still grow the cart: the second fifty removals of new items added 16 KB in a story.
- An owner can still have a dot dead before the rest of its request. That shows until the heal beside a stand-in that has the add and missed the removal: in a story, 19 of 20 swaps showed only their removals. **Attestations brought this wrong answer**, and it is [open](../docs/known-issues.md#half-of-a-request-can-show-as-a-split-changes-sides). [An attempt to cure it](bugs/stand-in-shows-half-a-request.md) failed. By reasoning, a fourth owner that missed the removal could do the same.

### Wrong guesses

- **That shadows needed no care.** They are never live, so their burials never end, and each new item's tag joined them all: 690,000 characters. They now share one tag, which absorbs any other.
- **That one weight would do, and its flaw was too rare to matter.** Black-box testing [showed half a request](bugs/attestations-showed-half-a-request.md) in six carts of six.
- **That every replica's word is needed.** A stand-in answers first and has few of the dots. The best W answers count.

## Random search

Searches hardly reach either rule, so a build with every threshold at zero ran 493 seeds of six kinds. It sealed in 307 of them, and settled burials in 18. Two had a late write, and have it with the usual thresholds too.
That is few seeds, since the machine was full, and the second figure is thin. The search ran before attestations had weights.
