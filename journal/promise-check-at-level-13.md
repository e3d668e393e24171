---
topic: Testing
summary: "It found a loss by twin deadlines, which is fixed, and two checkouts that both win as a cut begins, which is fixed too."
---

# The promises, checked at level 13

*2027-01-10. Status: current.*

**Result.** On `9ed00465`, 39 recorded runs found no lost write. The checks before them found two regressions from 0.3.0: [a lost cart](bugs/twin-deadlines-end-a-renewal.md), which is fixed, and [two checkouts that both win](bugs/two-checkouts-as-a-cut-begins.md), which was fixed after these runs.
A model that wrote none of the store's code made the checks. The machine's load was 50 to 380 on 32 cores, so they say little about time.

## What ran

| Commit | What | Found |
|---|---|---|
| `a22afc2c` | 229 black-box reproductions of earlier bugs, 20 of security, and 20 [searches of features](../testing/features/README.md) | A slow feed. Seven reproductions failed, as below |
| `00a26a8d` | All 59 runs of [the recorder](../testing/recorder/README.md), from seed 510100, with 369,226 writes | 22 avoidable findings, and two checkouts that both won |
| `ef75a412` | 24 runs from 610100, with 112,198 writes | 38 avoidable findings |
| `d58c50a3` | 227 reproductions, six searches of features, and nine other runs | **The lost cart**, with seed 4405 in `links`. Four reproductions failed |
| `9ed00465` | 39 runs from 710100, with 232,102 writes and 254,202 reads, and two searches of features | 17 avoidable findings, and two checkouts that both won |
| `9ed00465` | One cart, read and written through each of 9 and of 36 nodes, among kills, pauses and cuts | Nothing, in 60,519 reads that were not degraded. 24,724 reads were relayed |
| `9ed00465` | `scripts/upgrade` from 0.3.0: forward, back, and forward for good | No anomaly, with 12,673 saved writes |
| `9ed00465` | The stored data of three earlier builds, and the archive of format 8, which `00a26a8d` wrote | 0 of 22,239 answers were wrong |

The builds were release builds, and only that of `00a26a8d` had a profile. The reproductions, and the script for one cart, are not in this repository.

## Promise by promise

The numbers are those of [the list](../testing/recorder/promise-list.md), whose last column says how much of each is checked.

| Promises | On `9ed00465` |
|---|---|
| Durability: D1, D2, D4, D34, D56 | Held. A disk that lies about fsync was caught |
| Refusals: D5, D7, D9 to D11, D57 | Held |
| Writes within 2 s: D6 | **Broken** five times, in two runs, on a starved machine |
| A full cart takes a retry: D8 | **Broken** eight times by the list, as owners were cut off and removed. In those that we read, the first attempt was degraded and on such an owner, which the manual excuses |
| Reads: D12 to D16, D27, D33, D60, D66, D67 | Held |
| Edits, deletes and repair: D17 to D25, D38, D43, D44, D74 to D76 | Held |
| Retries: D29 to D31, D68, D81 | Held |
| An add's answer: D32, D39 | Four nils with owners in reach, which are known issues. The story `replies` was not run |
| Expiry: D40 to D42, D78, D79, D89 | Held. So did 56 variants of the lost cart |
| Turns, merges and checkouts: D46, D72, D77, D86 to D88 | **D77 was broken** as a cut begins, until `28ed0c63`. The search of features also found two lines with two ids, which is a stated limit, and one turn lost as the ring changed, which the metric counted and we did not trace |
| Members, data centers and upgrades: D35 to D37, D69 to D71, D82, D83 | Held, but for one read that was refused after several faults |
| Listings, copies and the feed: D45, D47, D48, D85 | Held |
| D3, D28, D49, D54, D55, D58, D61, D63, D65 | Not run. They held on `00a26a8d` |
| D26, D50 to D53, D59, D62, D64, D73, D80, D84, D90, D91 | No recorder checks them. Some have reproductions, which passed on `d58c50a3`, or for security on `a22afc2c` |

## The other findings

| Finding | What it was |
|---|---|
| A reader of the feed never catches up | It was only slow. A page read 16 carts at a time, so 300 took 0.88 s, and a join or leave lists carts again. With 256 at a time a page takes 0.1 s, and both seeds that had failed, 4303 and 4305, catch up |
| The feed answers 410 although one data center has all its lists | In the one run that we read, a disk was wiped while other owners had missed changes. The manual allows that, and the judge does not |
| Reads refused after one fault | Two faults within a second, of which the judge saw one, or a leaver that closed its port |
| Reads miss a degraded write just after a heal | Eight, on `ef75a412`. An entry already heard the small side, and we infer that its home there still took the others for silent. The manual allows 2 s |
| A context of a cart that is only set reaches 8,651 characters after twenty restarts, where 0.3.0 had 5,956 and 7,027 | This reproduction still fails. A read trims a context only once it knows that every owner has the row, and that is now known a moment after the cluster says that it is settled. With a pause of 2 s, the builds differ by 3 characters |
| A request for the slot map costs 11 packets, where 0.3.0 had 2.3 | In two runs of four. Not traced |
| Two reproductions that time things | They failed on 0.3.0 too under this load, and were left out afterwards |
| Three whose set-up failed, or whose reads were refused after a blip | Each passed when run again. Not traced |
| `PEXPIRE` answers 0 for a key that it then expires | Its lifetime ended while it waited for a cut to be noticed, and stale reads were accepted. 0.3.0 does the same |
| An answer has what nobody wrote | Twice. A read that was allowed to miss a line's first write did so, and the judge misread its number. That is mended only for degraded reads |

The stories `witnesses` and `replies` failed on `00a26a8d` as they always have, for stated limits. `halves` now excuses what the manual allows a degraded read.

## After the fix of the checkouts

`28ed0c63` changes only `errands/checkout.rs`. These ran on its author's build, which still had a switch for the old behaviour. The 39 runs and the upgrade were not repeated.

| What | Result |
|---|---|
| 600 pairs of checkouts as their data center is cut off, 150 of them retried after the heal | One of each pair got the cart, and every retry got its first answer |
| `testing/recorder/outages SEED turns`, three times | None wrong, in 2,186 checkouts |
| Four searches of features, with 218,304 requests | No loss. Six lines had two ids, and one read was degraded by an edit with a degraded context. Both are stated limits |
| 17 reproductions about checkouts and merges | All passed |

## Wrong guesses

- That the lost cart came from both sides beginning a cart. Eight such variants lost nothing. It needed one keyed write through both sides.
- That a stuck reader of the feed was starved. Its pages all took the same time, which starvation would not give.
- That one doubled checkout in 462 was the manual's stated exception. It was, but we had not asked what the last release did. Only its second showing made us compare the two.
