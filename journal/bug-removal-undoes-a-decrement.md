# A removal undid a decrement that it had not seen

*2027-01-05. Status: fixed, unless the removal's read had a `set` of the line.*

## How it showed

Seed 4500000020553, at 6e7e64a. A line was set to 4 and lowered by 2. A second lowering was saved on fallbacks, where a degraded read found nothing else of the line. A clear with that context reached the owners first,
and they showed 4 again. Had the second lowering never been saved, that would have been for good.

## Cause

A [lowering](bug-concurrent-decrements.md) supersedes the accounts that it read, and repeats them in its own. A context leaves out an account whose units the read lacked, so that a removal spares it.
But it kept the superseded account. So the removal ended the old account, and did not bring the new one. The first lowering's tickets then took nothing.

## Fix

A context that leaves out an account also leaves out what is superseded in that line, unless the line has an assignment.

## Tests

`a_removal_that_sees_only_a_later_lowering_does_not_undo_an_earlier_one`, with a planted bug.

## Cost

Such a removal does not pass on the end of units that lowerings had used up, or that an expiry had hidden. A copy that has those units and none of the lowerings shows them until it gets one.

## What is left

A superseded dot does not say what it was. Beside an assignment it may be an older value, whose end the removal must pass on.
`a_removal_that_sees_a_set_and_only_a_later_lowering_does_not_undo_an_earlier_one` is expected to fail. An account that named those which it has replaced would end both this and the cost above. That was not built.
