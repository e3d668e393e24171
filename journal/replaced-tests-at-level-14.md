---
topic: Testing
---

# Tests that were replaced at level 14

*2027-01-10. Status: open.*

A model that had written none of the changes read every replaced test, checker and planted bug from release 0.4.0 to `c018cfa5`, and the changes to the manual. It ran none.

## Those that asked for less

| Test | What it no longer demanded | What restores it | Done |
|---|---|---|---|
| `a_refusal_ends_only_with_an_acknowledgement` | That a look with no memory lets no removal through. A half closed socket acknowledges too, so its removal can now take a later add | A removal that waits until the look has reached the end | No. The loss is new, and is a known issue with an expected failure |
| The races of `checkout_races.rs` | Anything of a strict checkout beside a rival, a merge or a stall. They now use a plain one, which shows its doubts, but a strict one has rules of its own. Two stories there, those of cuts and the search of households still have one | Running each race both ways | Yes, after this check |
| Stories that name levels 12 and 13 | Anything of the newest level | `Level::NEWEST` in their lists | Yes |
| The history's checker, `is_moved_in_time` | That a clear ends a deadline, if any earlier add was degraded, unanswered or at `w=1` | Counting an add whose line was surely removed | Yes |
| Two stories of a clear under an unsure lifetime | An ordinary clear, and the check of the history | The old input beside the new | Yes |
| `a_line_that_an_answer_beyond_a_split_lacks_is_in_the_cart` | That a strict retry is answered | A strict retry beside the plain one | Yes |

## The others

| Test | Verdict |
|---|---|
| A checkout beside a merge and a clear; the next checkout of a line that has returned; `merge_in_the_end` | They follow a change: a strict answer is never degraded, and a merge in doubt says `unconfirmed` |
| `merge_when_all_are_back` retries for either cart's owners | It follows a change: a strict merge reads both carts |
| Three stories of a clear that drops a deadline now make no look | They follow a change: a clear that sees a line stay leaves the deadline. What they still demand is a known issue |
| A deadline with an idempotency key got 400; a 20 MiB command ended its connection | They follow changes, and demand more: the repeat moves nothing, and the pipeline goes on |
| A backlog on a link that falls silent; `a_reply_ends_a_stall` | They follow a change: doubt delays, and a brief look ends between commands |
| The dashboard's test allows under 1,024 bytes at a start, where it allowed none | It follows a change: a new node asks for proxies. It now demands two seconds of silence too |
| A sign on unseen dots, in `causal/src/signs.rs` | It follows the fix of deadlines that never ended |
| Relabelling, and patches in format 7 | They follow a change: formats 8 and 9 are written |
| The search of households has details, lifetimes, cuts between steps and abandoned refusals | Stricter, though its seeds now give other runs. `may_have_expired` is narrower |
| Its new excuse, `may_have_two_forms` | It applies only to the new check of details, and its case is a known issue |
| The feed's model, and `testing/features` | Stricter: both judge `checked_out`. The model's old seeds draw as before |
| An export of a line that moves twice | Stricter: it demanded the loss, and now forbids it |
| Expected failures that now pass: signs over a gap, a large cart's context, edits across a cut | As strict. Their limits are unchanged |
| The deal of `--by-owner` | As strict, together with `shards_that_are_told_different_owners_share_no_cart` |
| Lists' positions, the checkouts' property tests, the timestamps of merged twins, and a resumed export | As strict |
| Six planted bugs with other places, forms or stories, and two with a further place | As strict, by reading. One new one is marked as uncaught |
| The planted bug `a-login-flags-the-lines-that-it-moves` is gone | It follows a fix: a flag on a gap no longer voids a deadline. Its story stays |

The storms' limits and the searches' ranges of seeds are unchanged. Every new `should_panic` is on a new test.

## Where the manual promises less

| Promise | Now | Why |
|---|---|---|
| G38: a half closed connection removes no later add | It can, behind a backlog that the node cannot read | A regression, and a known issue |
| G7: a stalled removal waits up to 5 s, and a removal's read takes at most 0.7 s | Neither bound is given, and deadlines wait too | The cost of two fixes |
| G11: only commands that cannot start are refused in a stop | So are any that have not begun to write | The cost of a fix |
| G30: a request's changes appear together | A degraded read can show half of one as a split changes sides | A regression, and a known issue |
| G35: only a racing add lacks its line's details | So does a `set`, and a line whose removal reaches no owner | A known issue. Most races between data centers are mended |
| G98: an expiry and an emptying that did not meet come in either order | So do any two endings | `checked_out` has the same limit |
| G113: an export lacks a line only after two moves | Also after one, if its old cart gains a line that has just left a third | A known issue. No test shows this case |
| G114: an expired line in an import deletes its key | It leaves a live key, and the import fails | Deleting lost carts |
| G183: a deleted backup is freed after the next upload | Not while a manifest or folder cannot be read | The cost of a fix |
| G185: a new node joins a restored cluster | Only if more of its seeds are restored than are out of reach | The cost of a fix |
| G189: replacing one disk at a time never keeps expired carts | Only with `status --wait` between | The cost of a fix |

Two bugs were called fixed while a part remained: a removal with no owner in reach strips details, and a clear that cannot see a line drops its deadline. Both are now known issues. No other was closed by words alone.

## Details in a split

The record of that decision argued that no store can keep the price of a unit that was added beyond a split. That does not hold. It shows that no store can tell whether the add or the removal came first, if a whole side's clocks may be wrong. With good clocks it covers only requests that are closer than their error.

No promise asks for that order. The two requests are concurrent in both runs, the shopper who added saw the price in both, and the manual says that a line which survives a removal keeps its details. A store could keep them both times. Dates were tried and failed, which is an attempt and no proof. The record now calls it a choice.

## Checked later

| Test | Change | Verdict of a model that had not written it |
|---|---|---|
| `a_removed_node_can_hand_a_large_cart_over_a_thin_link_too` | Its rule lets steps through | The old one was wrong, since no frame can overtake a step that is held for ever. Its limits and assertions are the same |
| `a_hot_cart_stays_small_through_a_split_and_its_issuers_death` | Fewer waiting editors, and a lower limit | [Wrong before, and made stricter after the check](bugs/hot-cart-test-has-no-margin.md) |

One change has had no such check. The planted bug `a-write-waits-for-its-look-without-end` is now marked `also_is_enough`, since a removal of details looks twice, and so needs its further place. Its story no longer shows that the first place defends anything.
