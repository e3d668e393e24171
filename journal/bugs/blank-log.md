---
topic: Saved data is lost, or a node is stuck
summary: "each file now keeps a record that no commit writes over."
---

# A log with no readable record passed as whole

*2027-01-05. Status: fixed.*

## How it showed

By reading the code. A file of the log that was overwritten from end to end, with every commit since the last flush in it, was opened with no
complaint. The node took its disk for sound.

## Cause

Damage to the log was recognised by a gap before a later record, or by a file's length. With no record there is no gap. And a sound file could have
no record, if the power failed while its first page was being written over.

## Fix

The first page of each file keeps an empty record, and commits start on the second. A file with no record is damage, and is salvaged.

Losing only the last records still looks like a power cut. The disk is then an old one, and the node catches up as it does at every start.

## Tests

`a_log_with_no_readable_record_is_noticed`, in the storage crate.

## Cost

One page in each file. Old data directories are read as before, unless a power cut left one of their files with no record: that costs one salvage.

## Independent attack

By reading: old data directories, and a power cut while a file is blanked. Nothing was found. A log with a gap is now [kept and read again](wrong-bytes-for-a-while.md).
