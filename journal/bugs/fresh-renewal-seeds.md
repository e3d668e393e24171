---
topic: Hangs, crashes and refusals
summary: "3 of 515, of which one was the checker's."
---

# Fresh seeds for renewals find wrong answers

*2027-01-10. Status: fixed.*

CI searches 400 seeds of renewals across cuts, and each wrong answer in those has been mended as it came. So they say little about how often one happens. We tried the seeds that follow them, from 4000000000400.

| Build | Seeds | The checker objects | A write is late |
|---|--:|--:|--:|
| About an hour earlier | 486 | 4 | 6 |
| `8f1698b7` | 515 | 3 | 6 |

The three below failed in both. The search was not repeated after that day's last three fixes. No older build than that morning's was tried, and no fresh seeds of the other families. `scripts/simulate replay SEED` shows each.

## 4000000000463: a removal misses an add's other attempt

A keyed add of three pens goes to `b1`, and then to `a1`. Each stores it under its own dots, and `a1` and `c2` then hear nothing of the other four owners for 4 s.
A read with `r=2` finds the copy of `a1`, and is not degraded. A removal with its context goes to the others, where it leaves the copy of `b1`. A read there shows 7 pens, where 4 are right.
The attempts meet 1.7 s after the removal, and the copy goes.

That is [fixed](../second-rounds.md#a-receipt-on-two-of-six-owners): the context lacked a receipt. We had wrongly suspected that the copy's stamp lost its name.

## 4000000000553: a read shows a cart just past its deadline

The links of `c1` take 1.8 s each way. It answers a read in 0.7 s, as not degraded, and shows a cart whose deadline passed 0.4 s before the read began.

We had put that down to its lease. In fact it was a [cover](../pairs.md), whose vote counts twice. Its own clock said that the deadline had passed, so it read again and sought a second clock. None came, and it went by the last time that two had agreed on.
Such a read is now degraded, or refused if it is strict. It cannot hide the cart, since its own clock may be the wrong one. A cart whose deadline has not passed by that clock is shown as before.

## 4000000000601: the checker, and a bug beside it

A read takes 8.8 s in a cut. A write with its context adds a line, with a lifetime of 3 s, and the lines are still there after the heal.

We had guessed that they stayed because the lifetime counted from the read's start. But a deadline takes every line that it saw, whenever that was made. This one was *void*: the other side had replaced two deadlines meanwhile, and so left a [flag and drops](../flags-and-drops.md) that it did not list. The manual said that a deadline drops if it has missed the dropping of another. A second renewal leaves the same sign, as it did in 0.3.0, and the manual now says so.
The checker knew of no such case. It now excuses it, if a degraded write may have ended an earlier deadline beyond a cut between their nodes that lasted until this one was saved.

The wrong guess was a bug of its own. The read's node and a neighbour gave their clocks at once, and outvoted the owner that answered 8.8 s later. So the lifetime was over as it was given, and but for the flag would have taken a line that came 5 s after it.
A read that has taken over 0.1 s now takes its node's clock anew. The test is `a_lifetime_counts_from_the_end_of_a_slow_read`.

## Further seeds

Those from 100,000 on, in every family, found three more in 5,000, all among the 1,000 for renewals. Seed 3000000100566 refused a write with W nodes in reach, and was not traced.

**4000000100606: a deadline is void although no write was degraded.** A deadline crossed the removal of the cart's only line, and so flagged itself. A second deadline, from an older read, was saved with a new line. Only then did the removal's slow second round drop the first. The second had missed a flag and a drop, so its line never expired.
Its replicas had shown it the flag, and a deadline whose lines had all ended. Its [addendum](a-line-outlives-its-own-deadline.md) now lists that one's drop in advance, as a renewal does for the deadlines that it replaces. If the flag too comes only afterwards, the deadline is still void, and the cart stays until its next.

**4000000100899** is the void deadline of 601 again.

**4000000100735: a read misses a degraded write, 2.4 s after a heal.** The link had turned very slow during the cut, and was full too. Its first packet came back after the read had begun, so this is [forced](../../docs/impossible.md#a-read-can-miss-a-degraded-write-just-after-a-link-turns-very-slow). The simulator's excuse counts a link's first round trip from when it slowed, even in a cut. We left that as strict as it was.

The next 10,000, from 200,000 on, found three more, of which [one is open](signs-cover-a-gap.md), and a cluster that stayed slow and never settled (3000000200413, not traced).

**4500000200008: an add drops a deadline that has seen it.** The add was confirmed just after an old deadline, so its review began a new cart, and dropped the deadlines of the one that it took to be empty. But another client had read the line meanwhile, and given it a deadline. The review now spares those that name the write's own lines.

**400000200796: an edit misses a retry, after a removal with `w=1`.** The context that a removal returns kept the receipts of what it had ended only if it was degraded. One that asks for a single node is not, and may be just as far from most owners. An edit with that context then left the add's other attempt on the far side of a cut, until the heal. Such a context now keeps them too.

Seed 3000007310108, from another search, had a line that outlived its deadline. We take it for the bug of 4500000200008, which `d443a5b0` fixed.

After those fixes 1,000 more, from 300,000 on, found only late writes. That is too few to give a rate: before them, about one seed in 2,500 broke a promise of contents.
