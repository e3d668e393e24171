---
topic: Wrong answers
---

# A cut-off side saved every edit twice

*2027-01-09. Status: fixed for carts with no deadline.*

**Found by** [a benchmark against release 0.2.0](../cost-of-level-12.md#after-the-later-fixes-on-b8b8ed3a).

**How it showed.** At the target's rate, read p99 was 1.1 to 9 s while a cut lasted. It had been 72 to 250 ms.

**Cause.** A degraded edit [saves flags](../flags-and-drops.md). It learnt that it was degraded from its first round, and then stored its whole delta again to add them.
Edits are 30% of the holiday workload's writes, and the node with the hottest cart was 88 to 94% busy before that.

These are the counts for each second on one cut-off node, at about 9,000 operations a second. Each column is one run on a shared machine, under a profiler.

| | `f7b26e7c` | `76562008` | With early flags |
|---|---|---|---|
| `writes_amended` | 0 | 784 | 0 |
| `short_writes` | 2,475 | 3,207 | 2,400 |
| `hints_stored` | 5,019 | 6,211 | 4,841 |
| Committed to disk | 3.3 MB | 3.7 MB | 3.2 MB |
| CPU time | 0.70 s | 0.79 s | 0.68 s |

The middle run's CPU time is an upper bound, since a neighbour was also asking this node as a holder on every read. We saw that in some runs of either build, and did not trace it.

**Fix.** The flags go with the first round if the entry is an owner, finds most owners silent, and has W prompt nodes. Otherwise the write goes round again as before.
So does one that knows of a deadline, since its own flags would change what its review sees. A shop that sets a deadline with every write gains nothing.

**Cost.** If the cut heals during that one round, a write that is not degraded has a flag. Like any flag, that [can cost a cart its deadline](../../docs/known-issues.md#a-cart-from-which-both-sides-of-a-split-removed-lines-can-lose-its-deadline), and loses no line.

**What failed.** The first version asked only whether most owners were silent. It also flagged a write that could not be saved until the heal, and was then full.

**What is left.** The cluster [still stalls at the heal](../cost-of-level-12.md#with-early-flags-on-d10ab417), and those runs vary too much to show what this fix gains at full size.
Dates and flags give an edit's burial more spans, and a degraded context makes them all expected. Those are now copied less often, which we have not measured by itself.
With no fault, the profiles differ only in some ten new checks, each under 0.5% of the samples.

**Wrong guess.** The hot cart seemed to grow in a stall only on the new build. In three further runs of each, the old one did that too, whenever the start of the cut took longer than the clients' 2 s timeout.

**Tests.** `an_edit_on_the_small_side_saves_its_flag_with_no_second_round` counts two rounds without the fix. `an_edit_that_waits_for_the_heal_saves_a_flag_only_if_it_is_degraded` fails with the first version.
