---
topic: Wrong answers
summary: "a read knows that it lacks one, and says so."
---

# An edit shows before the request that it built on

*2027-01-05. Status: fixed on 2027-01-09 for a request that removed a line, as "Saying so" explains, and then [for any request](../expected-causes.md). A model's review had refuted its listing among what no store can do.*

## How it showed

Once edits [spread no other line's removal](request-seen-in-part.md), the story `halves` (seed 320132) still had 15 findings, and 9 in a second run. All 9 were alike, and none was for good.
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

`an_edit_does_not_show_before_the_request_that_it_built_on` and `only_a_degraded_read_shows_an_edit_before_the_degraded_write_that_gave_its_context` are expected to fail. The story `halves` still counts these as findings, now under a name of their own.

## Cost

None.

## Attempts that failed

Both were built, and both passed the test above.

- **An edit that ends a dot repeats every dead dot of its context.** `an_edit_of_one_line_of_a_request_does_not_spread_its_removal_without_the_rest` was left with no mug and no ink, for good.
- **Only an edit that replaces every line of its context does.** An updated context has its issuer's dead dots and not its other lines, so `an_edit_of_every_line_in_its_context_does_not_spread_half_of_a_request`
  showed neither mug nor pen. It would also have helped no cart with a second line.

## Saying so

A read cannot show the request, but it can know that it lacks it. At level 12, the context of a degraded read or write has a mark. An edit with such a context has the dots that it buries *expected* to end, and a row keeps that while they are live.
A read that finds one treats it as an unmet token: it asks all owners, and is then degraded.

The removal may never have been saved, and the cart would then be unreadable for good. So this holds only while W members may be out of reach. With fewer, the read would have found a saved request. No sweep is needed.
The first try went by the failure detector, which had not noticed the cut yet. A cluster of up to 25 now asks its members.

It costs two bytes in a degraded context, and a few in the row. Strict and Redis reads of that cart fail until the heal, or until the line is removed again, and other reads take 120 ms more in simulation, and took up to 2 s on real nodes. With over 25 members they do not wait, since that took read p99 to 123 ms in the storm of 210 nodes. If the request was lost, that happens whenever W members are away.

`only_a_degraded_read_shows_an_edit_before_the_degraded_write_that_gave_its_context` now passes. It had asked for the request's changes, and asks for a refusal. `an_edit_whose_cause_is_lost_for_good_degrades_no_read` has the other case.

## What is left

A request that only set or added leaves no dead dot. To expect the context's other dots would cover it. But one that never comes could not be forgotten, even by a clear, and the key's reads would fail in every outage.
A degraded read still shows the edit beside the removed line. With over 25 members, so does any read until its node has noticed the cut.
