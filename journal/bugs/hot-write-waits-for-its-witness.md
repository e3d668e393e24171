---
topic: Hangs, crashes and refusals
---

# A write to a hot cart waited for a witness that was behind a queue

*2027-01-05. Status: fixed.*

## How it showed

In seed 3000077001616 at `a8b68ff`, a write took 8.5 s although four nodes were healthy.

## Cause

Its dots waited for a [step](revert-loses-a-write.md) at a witness whose link had a long queue. Dots that are left unused are a gap in the row, so a hot key's write left a witness only if that was silent.
This one never was: it went on answering what it had been asked seconds before.

## Fix

Such a write also leaves its witness at the age of about 1.2 s, if another witness has just answered in time, and so have half of the peers that were timed.
Under overload they have not, so the write waits as before.

## Tests

`a_write_to_a_hot_cart_does_not_wait_for_a_witness_that_is_falling_behind`, with a planted bug.

## Cost

Each write that leaves adds a gap to the row, and the other witness's chain may add an actor.
