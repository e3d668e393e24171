---
topic: Wrong answers
---

# Two checkouts in one data center both get the cart as a cut begins

*2027-01-10. Status: open.*

**Found by** independent testing by a model.

**How it showed.** `testing/recorder/outages SEED turns` found one such cart in each of two runs, among 1,377 checkouts in three. Both times the two `take`s began under 0.1 s before their own data center was cut off.
We then sent 300 pairs through the east, spread over the half second around its cut:

| Build | Both got the cart | `cartwheel_turns_lost_total` |
|---|--:|--:|
| 0.3.0 | 0 | 0 |
| `a22afc2c` | 47 | 144 |
| `9ed00465` | 54 | 151 |

Every such answer said `degraded`, and both had the same id for the line. No line was lost.

**Cause.** Inferred, and not traced. In 0.3.0 a `take` was one write in its turn. [Since](../exclusive-checkouts.md) it is several, under one hold. One that is under way waits 1.7 s for the far owners to fall silent, so the hold lapses and the rival goes on.

**Why it is open.** It was found after the last change to the code. We first took it for a stated exception, since the manual lets a `degraded` checkout sell a line twice. But 0.3.0 promised more within one data center, and kept that.

**Test.** None is expected to fail. The recorder's mode above finds it in some runs.
