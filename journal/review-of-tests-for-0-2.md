---
topic: Testing
summary: "the search and two planted bugs prove less, and two bugs in deadlines that a checkout missed."
---

# The last tests that changed for 0.2

*2027-01-08. Status: current.*

A model that wrote none of them read the changed tests of expiry, of slow links and of storms. **None of those stories is looser. The random search is, and two planted bugs prove less than they did.** Trying to break the changes found two bugs in expiry, and none in reads.

## Expiry (`49512b2f`, `5058b730`, `2f533cdf`)

| Change | Verdict |
|---|---|
| `a_deadline_of_an_earlier_version_holds_…` expected to fail because a pen stays. `an_old_deadline_whose_lines_were_all_removed_…` demands the pen | **Reversed, and rightly.** It was an expected failure under formats 4 and 5 too, so both showed the pen, and an upgrade must. The row is also that of a cart which was emptied |
| Three expected failures became ordinary tests | Stricter. One is a seed, whose run changes with the protocol, but a story and a planted bug have its rule |
| The model of hiding checks that nothing is left behind, and has the refresh and the pen in one run | Stricter than its parent, which had no such check |
| That check excuses a clock which has just jumped ahead | Wider than it reads. The model has no pongs, so it excuses every stamp by a clock that is ahead, and dropping `PongsOutvoteAClockBeforeItStamps` only drops the excuse. `an_add_through_a_fast_clock_expires_with_its_cart` bounds it, at 3 s |
| Two planted bugs have other stories for traps | As strict. The plants are the same, and the old stories still run |
| The plants on a slow write's stamp and on the deadlines that an amendment drops now take out a second rule too | **Looser.** Their traps would not notice the loss of the first rule alone. Not restored |
| The model of histories passes `cleared` to the review | As strict |

## A story's `r`, and the storms (`7b853641`, `7d4d447d`)

| Change | Verdict |
|---|---|
| A read that names no `r` has R, where it had 0 | As strict. We expected a second owner to cover up the holes of `holes.rs`, but a strict read always needed two votes. The checker now holds these reads to every saved write |
| The story of the lost question is told with quorum reads again | Stricter |
| The hot cart's storm may fail only for its read p99 | Stricter. It could fail for anything but its answers. That p99 still has no bound |
| Three planted bugs that were listed as uncaught have traps | Stricter, though one takes out two rules |

We did not run the planted bugs or the storm. `a-read-takes-its-own-copy-for-settled`, which is new, also takes out two rules.

## The search (`7fca5e10`)

Neither test was wrong. Both changes record failures of the store that are not fixed. We read them, and ran no seed.

| Change | Verdict |
|---|---|
| Seed 1859 had to pass, and is now expected never to settle | **Looser.** The excuse is for that seed and that message, and its own test fails if it passes. But its history goes unchecked, and it passed two builds earlier, so it may be a regression |
| 20 seeds may have a late write, where 15 might, and 7 in `2250c305` | **Looser**, under the same rule: a listed seed must be late, and break nothing else. Five of the 15 remain. Three seeds now have a write of over 28 s, where one had. Chance could explain 15 to 20, and nobody has shown that it does |

## Two bugs

Both are in the rule by which [a missed deadline](missed-deadlines.md) holds while the cart has a line from when it was given.

**An add is lost.** The rule dates a renewal by the *later* of its read's two clocks, and a line by its home's estimate. So an add just after the renewal passes for an older line, and holds the deadline over itself and all later ones.
Of 192 runs, with one clock 0 to 900 ms ahead and 0 to 800 ms before the add, 6 lost it. They had 20 to 90 ms, and at most 10 ms. Comparing with `born_before`, the earlier clock, left none.

**An expired line comes back, with no fault.** A clear with an old context kills the first deadline, as a checkout would. The rule then counts a removal that comes after the deadline as if it had come before. Dead dots have no times, so only a read in between, which saves the expiry, prevents it.

## What held

- **Checkouts beyond a cut**, in 144 stories: either side, three kinds of removal, four of later write, and carts with earlier renewals, edits, restarts or two first deadlines. And 36 carts on real processes, with `DEL`, `HDEL` and `take`.
- **Passing over a holder that has just returned.** A poll has no voices as it begins, so it takes every holder that is known then. We read through all nine nodes every 8 ms after 12 cuts, pauses and crashes.
  No read that began over 24 ms after the heal was stale, and no node went back.
- **A reader's settled copy.** Whichever of its two disks is then lost, an edit stays behind the request that it built on. That also held with a spare owner for the second disk, where the write was degraded and so had holders.
  An unanswered write on an owner and a spare has none, and we did not reach that case.
- **Background frames that give way**, by reading only. Each track keeps its order, tracks never had one between them, and a frame of an ended session is dropped as it is taken.

`heals.rs` keeps a story of the second and the third. Neither has been seen to fail for a planted bug.

## Wrong guesses

- That `HDEL` drops no missed deadline. The simulator ignores a write's `reads_first`, so our removal had removed nothing.
- That lowering the last line to 0 is a checkout. The field stays, as on Redis.

## Operating, and the suite's schedule

A model that wrote none of these read them.

| Change | Verdict |
|---|---|
| `e4a7acec`, `9c7a1d42`: a public helper, and a `Host` in raw requests | As strict |
| `f96f08b9`: the simulator takes N from a node's ring | The same figure until data centers change, and the stories then assert it. The checker still knows only the founding N |
| `55cb409a`: offload stays on after `EINVAL` | As strict, for the new rule. Nothing now tests that `EIO` turns it off |
| `0ae9b700`: a backup is taken up to five times if a node was late | Stricter on moves and on who is missing. No check of contents is repeated. It would have hidden a command that only sometimes waits for the slow owner, so that owner now has no excuse |
| `0fdd234b`: the schedule, and fixed seeds | Every test still runs, with assertions, on as many inputs. They are the same inputs each time, so new ones need `TEST_SEED` |

## Retries, contexts and the replay window (`c3a682a6`, `166e3b7c`, `a9ca9790`)

Another model, which wrote none of these either, read them later. **One story was looser.** It ran no planted bug.

| Change | Verdict |
|---|---|
| `a_read_that_gives_up_its_second_round_…` demanded 900 pens, and now 600 at the same point | **Looser.** A degraded read was to have every write of the nodes that answered, and this one drops 300. The old demand is back as an expected failure, with [a known issue](proofs.md#right-as-they-are). The story's second read is a gain |
| The search no longer excuses seed 4500000000165, whose expected failure is gone | Stricter. Two stories have its rules |
| `an_add_is_told_its_quantity_while_one_owner_is_down_…` must now pass | Stricter |
| An edit that shows before its cause moved to "What no store can do" | Right, since every copy of the cause is out of reach |
| An add to text moved there too | Right in a split, where a removal of the text may be out of reach. Nothing shows that an add must outrun text which is in reach. The move also dropped the number that an add to a string gets, which still happens, and has its entry again |
| `166e3b7c` gave two fixtures a new field | As strict |
| The replay window's test moved from 128 serials to 1,024 | Stricter. It still tries both sides of the edge, and now the reuse of a place in the ring |
