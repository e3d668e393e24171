---
topic: Wrong answers
summary: "a dropped range now takes the batch's own entries."
---

# A gap in the change log let an old disk vote

*2027-01-09. Status: fixed.*

Found by independent testing by a model, of storage.

## How it showed

One disk hung for 27 s while its peer's was copied. Later both restarted, the peer on that copy. It fetched no row, and showed 167 to 194 of 300 saved carts as empty, without saying `degraded`.

## Cause

A trimming drops a range of the log, and puts back the name of its last commit. A batch applied its ranges before its puts. So with two trimmings in one batch, the first name outlived the second.
After a restart it passed for the log's start, and vouched for all that had been dropped since.

## Fix

Dropping a range also drops what the batch has put there so far (`store/staging.rs`). That holds for every user, such as the feed.

## Cost

None. A gap that 0.2.0 has left on a disk is not detected. It goes with the first trimming after the next start.

## Test

`two_trimmings_in_one_batch_leave_no_commit_before_a_gap`.
