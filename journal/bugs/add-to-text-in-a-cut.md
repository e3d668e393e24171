---
topic: Wrong answers
---

# An add to text can be saved and never show

*2027-01-05. Status: fixed for slow owners. In a cut, no fix keeps every promise.*

## How it showed

The recorder's story `replies` found `HINCRBY`s on text that were saved on the small side of a cut, with the text in reach. Redis reads never show those units.

## Cause

An add is [refused for text](hincrby-answers-wrongly.md) only if a read that is not degraded agrees (`coordinator/size_check.rs`). With one owner in reach, a field that holds text looks
just like one whose text was removed across the cut.

## Fix

None is possible while [B3](../../testing/recorder/promise-list.md) holds: a write is refused only when fewer than W nodes are reachable. Take two runs in which a field holds "blue" on every owner, and a cut then leaves W nodes and one owner
on the small side. In the first, a client on the large side removes the field, and is answered. In the second nobody does. Then a client on the small side sends `HINCRBY`.

The small side has received the same messages in both runs, so it gives the same answer. In the first the add is a good one, and B3 says that it is saved (`an_add_is_not_refused_for_text_that_has_been_removed_out_of_sight`).
So it is saved in the second too. To wait for the heal would be a refusal by another name.

After the heal, the second run's field has a saved text and a saved add. A Redis read gives one value for a field. The number would hide text that nobody removed, an error would hide both, and anything made of
the two is a value that nobody wrote. So one of them cannot show, and the text is what Redis would have kept. What can be done is done: the add is answered with nil and not with a sum, and HTTP lists its units.

## Tests

`an_add_to_text_is_refused_on_the_small_side_of_a_cut` is expected to fail.

## Cost

None.

## Independent attack

The argument was checked on paper, and holds. The two runs look the same to the small side, so any code that refuses in one refuses in the other.

## Slow owners (2027-01-08)

The argument says nothing of owners that are only slow. There the add was saved because its read had the size check's 0.7 s. It now has as long as any read, so it can be late, but only if its home has text.
`an_add_to_text_is_refused_although_the_other_owners_are_slow` shows it, for a string too.

Two further cures were worked out and not built:

- **Refuse on one voter's word**, as a decrement does. A shop would probably prefer that error to a nil. But it refuses the good add of the first run above, and the history checker rightly calls that a broken promise.
- **Take the add back** if a replica reports text that the home lacked, as is done for an overflow. The error says that nothing was written, and a read may have listed the units meanwhile.
