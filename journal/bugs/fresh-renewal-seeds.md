---
topic: Hangs, crashes and refusals
summary: "3 of 515, of which one is probably the checker's."
---

# Fresh seeds for renewals find wrong answers

*2027-01-10. Status: open, but for the first seed. The other causes are read from traces.*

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

The links of `c1` take 1.8 s each way. It answers a read in 0.7 s, as not degraded, and so presumably under its lease. It has no other machine's clock, and shows a cart whose deadline passed 0.4 s before the read began.
The read should say that it is degraded, or wait for a clock.

## 4000000000601: probably the checker

A read takes 8.8 s in a cut. A write with its context adds a line, with a lifetime of 3 s that counts from near the read's start. So the deadline had passed before the lines were made, and they stay, since expiry takes no later write.
The checker expects a deadline to take every line that its write knew of. Either it should spare those, or such a lifetime should count from the read's end. This seed has no test.

## What to do next

Search a few thousand fresh seeds of every family, and report that rate beside the clean ones of CI.
