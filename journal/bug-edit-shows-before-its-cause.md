# An edit shows before the request that it built on

*2027-01-05. Status: listed since 2027-01-08 among what no store can do, for the reason under "Fix". In both tests every copy of the first request is out of reach.*

## How it showed

Once edits [spread no other line's removal](bug-request-seen-in-part.md), the story `halves` (seed 320132) still had 15 findings, and 9 in a second run. All 9 were alike, and none was for good.
One request removed a mug and added a pen. A shopper who was shown that pen set the pens to 7. A read then showed the mug and 7 pens.

It needs no degraded read. In the recorder's `undead` with seed 340101, at `a316d8b`, write `58.233` removed two lines of `c2735-1`, set a third and added a fourth, on nodes that were cut off.
Its shopper took the updated context to the other side, and removed the third and fourth lines. For 2 s, 19 reads there, `strict` ones too, lacked the third line and still showed one or both of the first two.
The recorder took the missing line for a part of `58.233`.

## Cause

The read's copies had the edit and lacked the request. Neither of the request's changes shows: the 7 pens are the edit's alone. Before burials, the edit took the mug's removal along.

## Fix

None yet, and burials stay. What they cured was worse: any edit of any line could take an item out of a cart without bringing its replacement, for good if a disk was lost.
Here every line is as some whole requests left it, and nothing is missing that a request in reach has added.

No rule about which removals an edit carries can cure both. Let the request add ink as well, and let a copy that lacks it be cut off with the edit. The edit must be saved there, and shown. If the mug shows, that is this bug.
If it does not, the request is seen in part, since the ink is not there. So the edit would have to carry every line that its shopper saw, with its values and idempotency records. A context would then be as large as
its cart, up to a megabyte in each edit. That has not been tried.

## Tests

`an_edit_does_not_show_before_the_request_that_it_built_on` and `an_edit_with_an_updated_context_does_not_show_before_the_degraded_write_that_gave_it` are expected to fail. The story `halves` still counts these as findings, now under a name of their own.

## Cost

None.

## Attempts that failed

Both were built, and both passed the test above.

- **An edit that ends a dot repeats every dead dot of its context.** `an_edit_of_one_line_of_a_request_does_not_spread_its_removal_without_the_rest` was left with no mug and no ink, for good.
- **Only an edit that replaces every line of its context does.** An updated context has its issuer's dead dots and not its other lines, so `an_edit_of_every_line_in_its_context_does_not_spread_half_of_a_request`
  showed neither mug nor pen. It would also have helped no cart with a second line.
