---
topic: The network
summary: "cursors and confirmations as sets of bits, and slices of half a millisecond. Warming healed links gained nothing."
---

# Pulls work on groups of partitions, in slices

*2027-01-10. Status: current. It amends [pulls](pulls.md).*

**Decision.** Cursors and confirmations are kept once for each group of partitions that stand alike, as sets of bits. A pull stops after about half a millisecond of work, until the next tick.
**The heal still breaks the limit on reads, and pulls still list every write.**

Figures are from profiles of six one-core nodes through a cut, on a very busy machine, in single runs. A *step* is a run of samples in background code, or in a review of all requests. Other changes landed between the runs, and the rates differ.

## The problem

A node of six has 8,192 partitions. Each pull went through them eight times, with a lookup in a tree for each, twice a second. At a heal a node also answered up to 24 requests for rows at once, and merged whatever had come.

## Options

| Build | Operations a second a node | Pulls' share of a node: healthy; at the heal | Longest step: healthy; at the heal | Steps over 3 ms at the heal |
|---|--:|---|---|---|
| Before | 8,000 | 2.8%; 11 to 13% | 3.0 ms; 3.3 ms or more | 5 in 3 s |
| Groups (`5402a98d`) | 5,000 | about 1%; 6% | 1.8 ms; 12 ms | 10 and 27 in 6 s, while the host took a fifth of each core |
| And slices (`b6d78273`) | 10,000 | about 1%; 5 to 7% | 1.6 ms; 3.0 ms | 0 and 1 in 8 s |
| The same, with reads in ballots | 11,667 | 1.2%; 4.6% | 1.8 ms; 2.4 ms | none in 4 s |

- **Groups** took the passes out of the profile. A confirmation now names only a batch, and one table has the last batch that changed each partition. So a change updates no keeper.
- **One state for each set of owners** was the plan. But partitions of one set differ while a node moves in, and one that is behind would hold up the release of all. A group is a set of owners until that happens, and joins it again afterwards.
- **Ties** stay by partition, in a flat table. They change one at a time, as a sync is counted.
- **Slices** are counted by fixed prices, since the protocol has no clock. A page of the log is not divided, and makes the longest steps.

A pull still makes some flat passes, of tens of microseconds each, and the wire and the disk still list partitions. Listing a key should take some 50 ns at each end, and takes about 300.

## What failed

- **Letting healed links warm up** (`110831fe`, reverted). Peers stayed silent for 250 ms more, while the channel replayed its losses. The worst data center had 557, 1,148 and 1,042 reads over 50 ms in the heal's first second, against 547, 969 and 1,075 without it.
  The first pair ran before rows went ahead of ballots, at 2,000 operations a second a node, and the others after that, at 3,000. In all six, about as many reads were [shared](../crates/protocol/src/serve/read/sharing.rs) in that second. It may be worth another try once those are gone.
- **Setting one cursor as a set of one.** A sync sets thousands, which took 7.6 ms.
- **Ticking at once after a full slice.** Rows that another source had been asked for used up each slice, so a node spun, and two stories never ended. It now rests as long as it worked, and waiting rows cost no time.

## Not built

- **Leaving out the writes that a peer was sent.** A pull could name the shipments that it has merged, for about an eighth of the bytes. That is worth half a percent of a node today, but most of a link's cap at 600 nodes.
  It needs equal deltas to give equal rows in any order, and a merge also writes epitaphs, sets edits aside and amends followers. A cursor would claim those too, and contexts trust cursors. The store must first say which changes were plain merges.
- **Hints by the batch.** A stand-in's merge is cheaper than the third owner's that it replaces. Releasing them row by row takes up to 1.7% of a node for some seconds.

## Wrong guesses

- That pulls made the heal dear. They were an eighth of a node, and are now a twentieth. At 11,667 a node the returning one is still saturated for four seconds, by reads that merge, share and mend.
- That the link's replay made the heal slow, as above.

## Tests that changed

No story did. The planted bugs `a-pair-releases-hints`, `hints-expire`, `hints-for-a-dead-owner-stop-the-horizon`, `cursors-outlive-their-rows` and `a-leaver-is-paced-like-hints` moved with their code. The last now releases one partition at a time, where it had released one chunk.
