---
topic: Hangs, crashes and refusals
summary: "another member may now show a certificate for that name."
---

# With a certificate for a host name, no command outlived its node

*2027-01-09. Status: fixed.*

## How it showed

Independent testing by a model, of the operator's tools. An export whose node was killed gave up after 120 s.

## Cause

It dialled the members' advertised IP addresses, and wanted a certificate for those.

## Fix

Each member is tried twice: by its own address, and at that address by the name in `--addr`. The certificate is checked in both cases.

## Cost and limits

A dead member takes two attempts. The library's resolver interface may change between minor versions, so `ureq` is held at 3.6. Nodes whose certificates each have a name of their own must advertise it.

## Tests

`another_member_may_show_a_certificate_for_the_name_that_was_given`.
