---
topic: Security
summary: "it is now an error."
---

# `--addr http://` with `--tls-ca` sent the token in the clear

*2027-01-09. Status: fixed.*

## How it showed

Independent testing by a model, of the operator's tools. A command that was given both ignored `--tls-ca`.

## Cause

The address's scheme won.

## Fix

The command fails before it connects.

## Cost and limits

A shell that has `CARTWHEEL_TLS_CA` set must unset it to reach a plain node.

## Tests

`a_command_that_is_told_to_use_tls_never_speaks_plain_http`.
