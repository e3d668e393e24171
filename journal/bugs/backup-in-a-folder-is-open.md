---
topic: Security
summary: "a node's chunks are in a private folder."
---

# A backup in a folder was open to every user

*2027-01-10. Status: fixed. Found by a model, in black-box testing of the operator's tools.*

## How it showed

With umask 022, the user `nobody` exported the carts from a `file://` bucket.

## Cause

The store made its folders with the default modes.

## Fix

Each upload gives the folder of its chunks mode 0700, also if 0.4.0 made it. Manifests hold only names of files and hashes. A restore must now be run by the user of the node, or by root.

## Test

`a_bucket_may_be_the_backup_directory_and_is_private`.
