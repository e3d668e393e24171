---
topic: Bounds
summary: "on a starved machine its context is 3.0 to 4.3 KB, against a limit of 4,096 bytes."
---

# A hot cart of ever-new items comes close to its limit, and its test can fail

*2027-01-10. Status: open.*

**How it showed.** `a_hot_cart_stays_small_through_a_split_and_its_issuers_death` failed once in three runs of the suite on a busy machine, with a context of 4,344 bytes. No answer was wrong.

We then ran it twelve times on each of two builds, side by side with the rest of the suite:

| Build | Largest context, bytes | Mean | Over 4,096 |
|---|--:|--:|--:|
| `a22afc2c`, for release | 2,962 to 4,028 | 3,592 | 0 |
| `0dfb1d66`, for tests | 3,094 to 4,120 | 3,672 | 1 |

So the margin was already thin, and these runs do not show that it has shrunk.

**Cause.** Not traced. In the failed run the context doubled between the second tenth and the last, so what the cut and the kill leave behind probably stays. That is [a known issue](../../docs/known-issues.md#a-carts-metadata-can-grow-without-bound).

The limit is the customer's, so the test is unchanged.
