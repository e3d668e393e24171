---
topic: Testing
summary: "one rule of the checker excuses an open bug, and the rest are as strict or were wrong."
---

# The last tests that changed for format 7

*2027-01-09. Status: current.*

A model that wrote none of them read the changes to existing tests and checkers from `b1200766` to `913d3424`, and compared them with the manual. It ran none.

| Change | Verdict |
|---|---|
| `dac68792`: the checker excuses a nil beside a removal of its line | **Less strict, and the old rule was right.** It excuses [an open bug](bugs/removed-add-answers-nil.md), and more: also a removal in the add's own data center, or one that was refused. Its uses are not counted. It hides no loss and no wrong number |
| `d7858e1c`: a later take may get a line that an earlier one's retry put back | The old rule was wrong, since the manual says that such a line returns. It needs an attempt that lacked the line, and attempts that took no turns |
| `7affd1f3`: a `CART.ADD` out of turn is a matter of time while the metric of lost turns rises | The old rule was wrong, and this is the rule of every other command. Any lost turn in the data center at that time excuses it, whatever its key |
| `fafa3bbd`: a story's checkout reads before the cut | Its assertions are the same. It no longer covers a checkout whose read was degraded |
| `b8d05960`: repair, backups, a node that is cut off, and a planted bug that was not caught | Stricter |
| `b8d05960`: a stopping node's slot map | The demand of 0.3 s was one of the machine. A story demands 10 ms, but lets a pong undo the word for as long, which is a known issue |
| Two searches that were expected to fail became stories | They show the same two bugs, and need no luck |
| Two expected failures of merges, and one of details, became ordinary tests | At least as strict |
| The stories of turns may allow nil | Only new stories do, in which owners change or restart |
| `1c972afd`: two stories went with the fix that was undone | Less strict, as the product is. An expected failure shows the bug |

No new passing test expects a loss. `a_checkout_that_is_stored_after_a_merge_takes_nothing_from_the_shopper` expects a line that was taken to stay in the other cart. That is right if the take's answer was lost, and otherwise [an open bug](bugs/checkout-gets-moving-lines.md).

## Live tests that a busy machine could flip

| Test | When |
|---|---|
| `a_removal_counts_no_line_that_only_an_old_disk_still_has` | Its last removal is unconfirmed but applied, so that the retry answers 0 |
| `a_move_that_watches_nothing_is_finished_if_its_client_closes_between_its_keys` | A pause leaves the node unsure of its client as the rehearsal ends |
| The two expected failures in `spanning.rs` | Each of 30 or 50 tries loses its race |
| The three tests that bound their set-ups | Twenty in a row are too slow |

`bd7f6599` was checked apart. The search of features takes the metric of lost turns to have risen for an add through a leaver that exits before its next scrape. That is an excuse for an open bug, and no wider than its trigger.
