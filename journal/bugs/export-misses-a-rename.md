---
topic: Saved data is lost, or a node is stuck
summary: "its second pass now takes changed values too."
---

# An export lacked a value that was renamed onto another key

*2027-01-09. Status: fixed. Found by independent testing by a model, of suspected losses.*

## How it showed

35 of 200 values that were renamed during an export were under neither key, and the export exited with 0.

## Cause

The second pass took only keys that had gained something. Another string, or a lower quantity, was no gain.

## Fix

A changed string, or one more copy of an element, is a gain. With no gain, changed quantities, details and scores are laid over the first record, so a line that has left for a key that was read earlier still stays.

That alone lost 98 of 1,216 moves of some of a line's units, as independent testing found: the second pass had read their new cart, and then took the lower quantity. So a third pass, which takes only gains, follows any that took such a value.

## Cost

A key that changes during an export can show lines from several passes. An export under load mostly takes three passes, and three times the file's size on disk.

## Tests

`what_was_renamed_onto_a_key_is_taken_and_what_has_left_it_stays`, and `an_export_has_units_that_move_behind_its_second_pass`, which fails without the third pass. On real processes, 0 of 200 are now missing.
