---
topic: Wrong answers
summary: "burials overflow sooner than was thought, and a quorum read is no shield."
---

# A power cut and a lost disk left half of a request

*2027-01-06. Status: fixed, since [burials have no cap](request-seen-in-part.md#the-cap-is-gone).*

## How it showed

A separate check of retries found it with the recorder, in mode `hot,retries` with seed 530001. Every disk but `east-1`'s took 0.7 s over an fsync. All twenty findings were of one request, to the hot cart `c524-1`.

1. `31.622` removed 29 lines, set 21 and added one. It got no answer. Of the three owners, only `east-1` had time to store it.
2. The read `53.561` showed all of it, and was not degraded.
3. A moment later every node lost power, and `east-1` came back on an empty disk.
4. `53.564` set one other line with that read's context. It was a degraded write, and so were two edits of fifty lines, one just after it and one 2 s later.

In the end none of the request's new values was there, and the lines that it had set were as if it had never been. But five saved lines that only it had removed were gone.

## Cause

It is what was left of [a request that was seen in part](request-seen-in-part.md): a copy with over 256 spans and fields in burials takes their dots for dead. Burials hold the dots of removed lines, and not those of lines
that were set, which is just the half that stayed. The only other writes that had seen the request left no trace, a clear among them. The nodes' rows were not kept, so the overflow itself was not seen.

Two things make it wider than was thought:

- **The limit is soon reached.** Burials are grouped by their sets of fields, and each group counts its fields. Edits with different contexts make several groups, and a field is counted in each. Three edits of fifty lines count 300.
- **A quorum read is no shield.** It writes the row back to the other owners, but they reply once they have it in memory. A power cut leaves the request on one disk again.

## Fix

None. A request that was never saved takes away lines that it did mean to remove, and brings nothing in their place.

## Tests

`an_edit_after_a_quorum_read_and_a_power_cut_does_not_spread_half_of_a_request` is expected to fail. With a limit a hundred times as large it gets the right answer.

## Attempts that failed

- **A larger limit** was run, as above. It only moves the line, and lets a fallback's row grow as much.
- **Counting each field once**, on paper. Groups can double with each edit, so the count would no longer bound the row.
- **Replying to a read's second round after an fsync** was [built before](retry-counts-twice.md#attempts-that-failed), and took read p99 from 25 to 857 ms on slow disks. It was not tried again. It would close this way in, and leave that of a degraded read.
