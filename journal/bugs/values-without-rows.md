---
topic: Security
summary: "values whose rows were lost are now deleted."
---

# A salvage kept deleted objects for good

*2027-01-05. Status: fixed.*

## How it showed

A node was down while objects were deleted, and came back with a damaged table. Four times `--erase-within` after it had salvaged and caught up,
some of those objects' contents were still in its files.

## Cause

An object's values lie beside its row, and one is deleted when the row sees its version end. If the row was lost, or went back to an older state,
it came back from the other owners with the version already ended, and nothing pointed to the value.

## Fix

The check after a salvage deletes every value that is not live in its row. No read or repair could have reached such a value. If its version is live on
another owner, it is fetched again with the row.

## Tests

`a_salvage_leaves_no_value_that_its_row_does_not_know_of`, in the simulator, with a planted bug.

## Cost

That check reads each object's values twice.

## Independent attack

We reran the case on real processes, and no deleted contents were left. The old files of a salvage [now stay longer](wrong-bytes-for-a-while.md), which delays erasure while another owner is down.
