---
topic: Wrong answers
---

# Two checkouts in one data center both get the cart as a cut begins

*2027-01-10. Status: fixed.*

**Found by** independent testing by a model.

**How it showed.** `testing/recorder/outages SEED turns` found one such cart in each of two runs, among 1,377 checkouts in three. Both times the two `take`s began under 0.1 s before their own data center was cut off.
We then sent 300 pairs through the east, spread over the half second around its cut:

| Build | Both got the cart | `cartwheel_turns_lost_total` |
|---|--:|--:|
| 0.3.0 | 0 | 0 |
| `a22afc2c` | 47 | 144 |
| `9ed00465` | 54 | 151 |
| With the fix | 0 | 50 |

Every such answer said `degraded`, and both had the same id for the line. No line was lost.

**Cause.** In 0.3.0 a `take` was one write in its turn. [Since](../exclusive-checkouts.md) it is several, under one hold. One that is under way waits 1.7 s for the far owners to fall silent, so the hold lapses and the rival goes on. Each then finds that it can get no majority, and answered with all that it had bid for, out of turn.

**Fix.** Such an answer is an edit in a new turn, and lacks the lines that another checkout's verdict or answer has by then. Ceding by the order of the requests would not do: a slow read back can miss the rival's bid, while the rival sorts first. A longer hold would keep every write to the cart waiting.

**Wrong guess.** We first took it for a stated exception, since the manual lets a `degraded` checkout sell a line twice. But 0.3.0 promised more within one data center, and kept that.

**Test.** `two_checkouts_in_one_data_center_get_one_cart_between_them_as_it_is_cut_off`.
