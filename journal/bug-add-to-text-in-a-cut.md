# An add to text can be saved and never show

*2027-01-05. Status: open.*

## How it showed

The recorder's story `replies` found `HINCRBY`s on text that were saved on the small side of a cut, with the text in reach. Redis reads never show those units.

## Cause

An add is [refused for text](bug-hincrby-answers-wrongly.md) only if a read that is not degraded agrees (`coordinator/size_check.rs`). With one owner in reach, a field that holds text looks
just like one whose text was removed across the cut.

## Fix

None has been made. To refuse would turn away a good add in the second case, with W nodes in reach, which `an_add_is_not_refused_for_text_that_has_been_removed_out_of_sight` forbids.

## Tests

`an_add_to_text_is_refused_on_the_small_side_of_a_cut` is expected to fail.

## Cost

None.
