---
topic: Security
summary: "the file now counts as unreadable after 30 s."
---

# A deleted token went on working while its file's disk hung

*2027-01-09. Status: fixed. Found by a model's reading of [the journal](../tokens-file.md).*

## How it showed

It was not met on a real node. The thread that reads the file would block, the old tokens would stay in force, and nothing would say so.

## Cause

Only that thread could change the tokens or report a fault.

## Fix

Another thread reads, and the first waits for it. After 30 s the file counts as unreadable, so no token works and the log and `status` say why, until a fresh read ends. The time is counted in 60 waits, so that a pause of the process does not use it up.

## Cost

A node whose tokens are on a hung disk stops serving clients, as one whose disk gives errors already did. Nodes that share such a disk stop together.

## Tests

`no_token_works_while_their_file_hangs`.
