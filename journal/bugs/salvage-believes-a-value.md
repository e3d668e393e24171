---
topic: Security
summary: "a block is now believed only for its place in the table."
---

# A salvage took a client's value for rows

*2027-01-09. Status: fixed. Found by a model's reading of [the journal](../disk-damage.md).*

## How it showed

A value held a table of other keys. Once the file was cut short within it, or a sector before it was zeroed, the salvage stored those keys.

## Cause

After a bad block, the salvage tried every byte as the start of another, and believed any whose checksum fitted. Checksums have no secret.

## Fix

A block must be one of an unbroken chain that begins with the file, or begins or ends where the index or the properties say that a block does. Nothing stored changes.

Table format 6 salts its checksums, but would lose every table that is cut short, and leave old tables open to this. The order of keys proves nothing, since the client chooses them.

## Cost

A table that has lost both a data block and its footer gives nothing behind that block. The file is kept, and the node catches up as for any hole.

If the index is damaged too, a forged block could pass by ending exactly where the real one does, with the same checksum. That takes knowing every byte of the real block beforehand.

## Tests

`a_block_within_a_value_is_not_believed_whatever_befalls_the_block_around_it`, which fails without the fix, and `the_blocks_between_several_holes_are_kept`.
