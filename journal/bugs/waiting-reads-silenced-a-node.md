---
topic: Hangs, crashes and refusals
---

# Reads that waited for a cause kept a node silent

*2027-01-10. Status: fixed.*

## How it showed

Load testing of a hot cart in a cut found it. Nodes answered nothing for seconds while they were busy, and their stacks were in `Balloting::lack`.

## Cause

Each look at a read that waits for a token or a cause decoded and merged all its copies again, and every read is looked at whenever one is due.

## Fix

The outcome is kept until another replica answers.

## Tests

`a_read_that_waits_for_a_token_merges_its_copies_once`: fifty waiting reads took 340 decodes in half a second without it.

## Cost

None.
