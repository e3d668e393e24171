---
topic: Hangs, crashes and refusals
summary: "a fallback's stale hints made a read share its row with an owner that was down."
---

# A read through a cover waited for a second voter

*2027-01-10. Status: fixed. Found by black-box testing of the operator's tools.*

**How it showed.** With one data center down, `can-stop` allowed the second stop of a rolling restart. Strict reads of a cart that had been edited since the first then got 503 until the node was back: 10 of 10.

**Cause.** A fallback keeps its hints while any owner is away, and misses the full writes that follow. A read that heard the cover and that fallback found some dead dots and some live ones on one copy only.
Those may be the halves of a request, so it set out to share them with two voters. Only one was up.

**Fix.** If the read's quorum is a cover alone, the cover is all that must have the row, or the receipts. That is no weaker than before: a read that heard only the cover shared nothing, and what only a fallback has still goes to the cover first.

**A wrong guess.** The same steps did not fail in the simulator, and the first script had begun to pass. Holdings now end once enough voters have their rows, so that fallback was no longer asked.
The mistake was still there for any fallback that is asked: the story gives one a write that the cover has yet to pull.

**Cost.** None. A strict checkout is still refused while one owner is up, since its bid needs a majority.

**Test.** `strict_reads_go_on_through_a_cover_beside_fallbacks_that_lack_its_edits`.
