---
topic: Bounds
summary: "on a starved machine its context is 3.0 to 4.3 KB, against a limit of 4,096 bytes."
---

# A hot cart of ever-new items comes close to its limit, and its test can fail

*2027-01-10. Status: the test is replaced.*

**How it showed.** `a_hot_cart_stays_small_through_a_split_and_its_issuers_death` failed once in three runs of the suite on a busy machine, with a context of 4,344 bytes. No answer was wrong.

We then ran it twelve times on each of two builds, side by side with the rest of the suite:

| Build | Largest context, bytes | Mean | Over 4,096 |
|---|--:|--:|--:|
| `a22afc2c`, for release | 2,962 to 4,028 | 3,592 | 0 |
| `0dfb1d66`, for tests | 3,094 to 4,120 | 3,672 | 1 |

So the margin was already thin, and these runs do not show that it has shrunk.

**Cause.** Two things add up. Its lines rise steadily, from 31 to about 62 in ten seconds, at 45 characters each. And the cut and the kill each add 300 to 500, mostly the new actors' lanes for those lines.
The first is the test's fault. It runs at a tenth of the scenario's rate, but kept all of its 256 waiting editors. So contexts were ten times as old, and their `set`s brought removed items back faster than they went. With no fault at all, 50 s gave 114 lines and 5,566 characters, which no store could shrink.

| | Runs, on a busy machine | Largest context |
|---|--:|--:|
| Before [seals](../seals-and-attestations.md) | 6 | 3,490 to 4,184 |
| With them | 9 | 3,096 to 3,974 |
| With editors in proportion to the rate, which leaves 24 to 31 lines | 20 | 1,371 to 1,835 |

Seals gave no margin, since the run ends three seconds after its last fault. A limit for each line would have failed in the same runs, which had more metadata and not more lines.

**The replacement.** The editors go by the rate, so a run at the full rate is as it was. The test's limit falls from 4,096 to 2,250.

A model that had not written it found a first version, with 2,600, less strict in two ways. It had more room for each line, and its contexts no longer spanned the faults. So the limit is lower, and a second test runs the twenty items, which keep their 256 editors. Eight runs of that had 1,328 to 1,755, and its limit is 2,400.
Old contexts together with ever-new items are now tested on real nodes only at the full rate.
