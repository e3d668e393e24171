---
topic: Saved data is lost, or a node is stuck
summary: "what only some attempts took is put back."
---

# A retried checkout left a line in no order and no cart

*2027-01-09. Status: fixed. From level 13 [a checkout hides its lines](../hiding-taken-lines.md), which closes what remained. Found by independent testing by a model, which checked a record of clients' requests.*

## How it showed

A `take` on the small side of a cut got a pen that only that side had, and its answer was lost. The retry on the large side was answered without the pen, which never came back: 12 of 12.

## Cause

Both attempts' removals stood, though the client had only one answer.

## Fix

Only what every attempt took is the request's, and a later retry gets just that. The sweep puts the rest back, with its details. The new dots lead back to the old, so the line keeps its id.

Two more things were needed. Attempts that each took one twin of a resent add took the same, but a row drops the alias of dead dots. So an owner that finds such twins stores their alias as one more record.
And a later checkout used to end records after five minutes, even in a split. It now leaves 64 KiB of them to the sweep, which waits for the heal.

A second independent test found two faults in this. A line that the other attempt had seen merged away was put back too, and so was what a decrement had taken. A record now names moved lines, and a lowered line returns only the difference.

A strict `take` by default would have refused checkouts on the small side, and not helped where the first attempt was only slow.

## Cost

Nobody knows which answer arrived, so a line that is put back may have been bought. Its id shows that, unless the line was lowered, or only a part of it came back, or its writes came through several nodes.
In an outage a cart keeps up to 64 KiB of old records. One that passes that, in a split of over five minutes, can still lose such a line.

## What remains

A check of recorded requests found a line put back although a removal had named it too. That removal ends the same dots as the checkout, and so leaves no trace (`a_line_that_was_removed_as_well_as_taken_is_not_put_back`, expected to fail).
We weighed two cures, and built neither. A removal's date does not say which units it saw, so to go by that would lose lines. And if each removal also ended the dots that its units would get, a cart would grow with its removals.

## Tests

`a_line_that_only_one_attempt_at_a_checkout_took_is_put_back_with_its_id`, `what_one_attempt_alone_took_is_put_back_as_it_was`, `twins_that_were_put_back_go_once_they_are_known` and `a_checkout_ends_old_records_only_for_room`.
