---
topic: Wrong answers
summary: "after an edit of one of a retried request's lines, a strict read could count the others twice."
---

# One dot stands for a whole record

*2027-01-05. Status: fixed.*

## How it showed

In two runs of the recorder on unfinished builds (`links` with seed 9102, and `overload` with 9104), a read that was not degraded counted a retried add twice. One was `strict`. No disk had been lost.
Both histories have the same steps:

1. A keyed request adds two lines, and is retried. One attempt is held up, by a cut or by overload, and its record is on too few owners.
2. A degraded read shows that attempt.
3. With that read's context, a client overwrites or removes the first line, through a node that is in touch with the other owners.
4. Within 0.1 s, a read shows the second line twice. In `links`, the read that began 80 ms after it was right.

## Cause

A context carries dots and no records. So step 3 takes one of the attempt's two dots to owners that lack its record.

A row was taken to have a record if it had seen *any* of the record's dots. `Reading::next_round` therefore found the record on a majority, and shared nothing. The attempts did not meet,
and the second line had a live dot from each. That lasted until the record is delivered in the background.

`Local::keep_carried` and `Store::unsettled` asked the same question. So, by the code, an owner with the one dead dot could also take the other dot from a repair and not keep the record that came with it.

## Fix

A replica counts as having a record only if it has seen all of its dots (`IdempotencyRecord::is_wholly_seen_by`), while a parcel brings the record if it has any.
If an edit has ended all the dots, none is left to count twice, but the twin's stay live until the records meet. So [an edit now carries them](retry-counts-twice.md#fix).

## Tests

`a_strict_read_does_not_count_a_retry_twice_after_one_of_its_lines_is_removed` first takes the same steps without the removal, and that read is right. The planted bug `one-dot-stands-for-a-record` undoes the fix.

## Cost

A read takes its second round in a few more cases. That was not measured.
