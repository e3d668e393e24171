---
topic: Wrong answers
summary: "a third attempt could count too."
---

# A write that was stored again travelled without its record

*2027-01-05. Status: fixed.*

## How it showed

In seed 88001444 at `9599612`, a read that was not degraded listed the value of one retried `set` twice.

## Cause

An attempt that meets its twin is stored a second time, with their aliases. That round had no idempotency record, so that it would not look for twins again. But it goes to every owner,
and here it reached two that the first round had not. They had its dots and no record, so they took a third attempt for a new write, and no read knew that there was a record to share.

## Fix

The second round carries the record beside the row, as a repair does. A replica to which the dots are new keeps it as [unsettled](retry-counts-twice.md).

## Tests

`a_write_that_is_stored_again_brings_its_record`, with a planted bug.

## Cost

About 70 bytes in the second round of a write that had a twin.
