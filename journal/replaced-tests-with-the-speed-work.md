---
topic: Testing
---

# The tests that changed with the work on speed

*2027-01-10. Status: open.*

A model that did not write the changes read every changed test, checker, planted bug and benchmark from `4473b871` to `05c45472`. It ran none.

## Those that ask for less

| Test | What it no longer demands | What restores it | Done |
|---|---|---|---|
| `a_large_cluster_settles_across_a_link_that_stays_full` | That its seed settles. It passed, and is now an expected failure with the same seed and limits. Nothing shows that the test was wrong, so this is [a regression](bugs/upkeep-keeps-a-link-full.md#what-is-left), whose cause is not known. Another test still checks that seed's history | A fix of the system | No. It is a known issue |
| The three users of `undated` | That two contexts have the same receipts. HTTP's fast path, or Redis, could drop them unseen by these | A comparison while an owner is away, when the receipts stay | No |
| The stories of `a-row-outruns-very-many-receipts` and `too-many-receipts-pass-for-compared` | By themselves, that the first place defends anything, since levelling now comes before it | The run of planted bugs, whose control takes out only levelling | Yes, in the full suite |

## The others

| Test | Verdict |
|---|---|
| `a_line_that_only_one_side_copied_as_plain_keeps_its_details` | As strict, and it now passes. Its details were a bare number, and the manual allows only an object |
| `plain_requests_get_the_same_answers_as_those_that_are_not` | As strict, but for `undated`. Without `Origin` it would now compare the fast path with itself. Each length is checked against its body |
| Expected failures that now pass: two of `known_issues/receipts.rs`, a half close beyond a node's memory, and the feed's brief cart | As strict. Their workloads and limits are unchanged |
| `two-disks-pass-for-both-sides-of-a-cut` | As strict. It has a new story, and the old one catches the same mistake in the plain answer |
| `a-turn-ends-while-its-delta-is-parked` | As strict. The plant is the same, the new story has 99 races, and the old one stays |
| `a-burial-ends-unseen-dots`, and three more that moved with their code | As strict |
| Half of a swap on a stand-in; a removal's silent gainer; the seeds of changing owners | As strict, and each has a further case. Seed 2072 is a new expected failure, outside the old range |
| Unit tests of merging, pacing, pauses, rendering, the scheduler, receipts and the log | They follow changes, with the same limits. The merge's generator has two more kinds of write |
| The benchmark's 1,024 spare connections | Fair. The requests, their due times and the checks are the same, and only a queue in the generator goes. **Unpipelined and HTTP figures from before it cannot be compared with later ones**, so time two builds with one generator |
| `bench/fleet/play` and `table` | Other servers have the joins and leaves, at the same rate |

## Receipts that a context leaves out

It found no new way to count a retry twice, or to bring one back for good, while the promise's disks survive. Two cases are worse than before. Both need a read that one owner answers alone, under a lease or as a cover.

- **In a cut.** A and B have an add, and C has its retry. A answers alone, and the shopper removes the line through C. C's degraded reads now show the retry until the heal, where the context used to end it. That was already so after a read of A and B, and the guarantee allows it: it "needs one of those" disks.
- **With a disk just lost.** B's disk is destroyed, and A answers before its session with B has ended. It still counts B, so the idempotency key is on one disk and not in the context. The removal is saved beyond a cut, A's disk is lost too, and the retry brings the item back for good. That takes both disks that had the key, which the guarantee excepts. But its words, "in its context or on two disks", hold only for disks as last confirmed.

A receipt that every owner had is safe to leave out, since no owner votes without it.
