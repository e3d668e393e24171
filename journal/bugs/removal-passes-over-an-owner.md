---
topic: Wrong answers
summary: "the read before it now takes such copies in."
---

# A `DEL` left what an owner that was catching up held

*2027-01-05. Status: fixed.*

## How it showed

In the recorder's `moves` (seed 330103), three nodes joined and one was wiped. An add was saved meanwhile. 2.6 s later, with every node in reach, two `DEL`s were answered within 0.15 s,
and the line stayed for good. Reads of the cart were degraded or refused just then, and showed the line 0.7 s later.

## Cause

`DEL`, `HDEL` and `HSET` go ahead on a degraded read. One owner that is fit to answer is enough for such a read, and it left out the copies of owners that are catching up.
Those were used only if there was no fit copy at all. So a write that only they held was not replaced, although they had answered.

The record does not say which nodes held the add. This is the one cause that was found to fit it, and the tests show it alone.

## Fix

A degraded read that takes any copy now adds those copies to its answer. They are added after read repair has been planned, so they spread nowhere. If they add anything, no reply shows a quantity.
`HSET` and `SET` make such a read anyway. A removal makes one if its first read was degraded and passed over an owner that had answered.

A degraded read that has a copy still does not ask a key's previous owners.

## Tests

`a_removal_takes_what_only_an_owner_that_is_catching_up_has`, on real nodes, left the mug before the fix. So did the read in `a_degraded_read_that_takes_any_copy_has_what_owners_that_are_catching_up_hold`.

## Cost

Such a removal reads twice. Its count can include a field that only an old disk still has. A `HINCRBY` in the same transaction gets nil where it got too little.

## Independent attack

The code was read, and nothing was found beyond the cost above. A merge ignores a degraded read of its target. An old disk's copy is merged with the fit one, so it revives nothing that the fit one knows to be removed.
