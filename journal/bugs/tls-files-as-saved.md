---
topic: Hangs, crashes and refusals
summary: "they are now decoded like the other files."
---

# TLS and config files with a byte-order mark were refused

*2027-01-09. Status: fixed.*

## How it showed

Independent testing by a model, of the operator's tools. A certificate, key or CA file with a byte-order mark was said to hold no PEM. `--config` failed in UTF-16, or with CR line ends.

## Cause

These readers skipped the decoding that the others have.

## Fix

They use the same call of `encoding_rs`. A config file that is not Unicode gets a message that says so, since a path in it would otherwise change.

## Cost and limits

None.

## Tests

`tls_and_config_files_are_read_as_editors_save_them`.
