---
topic: Wrong answers
summary: "a later edit's context brought the removal without the add."
---

# A degraded read showed half of a request

*2027-01-05. Status: fixed.*

## How it showed

`story-halves` (seed 320132) saw 24 requests in part, none of them for good, and printed ten histories. Six were of an edit after a degraded read, which [was known](request-seen-in-part.md).
In the other four the edit followed a quorum read. A degraded read then showed the edit's hat, and neither the mug nor the pen.

## Cause

A context carries the dots that its read saw dead, and not the live lines that took their place. A quorum read makes sure that both halves are on W replicas, so every later quorum is whole.
But the edit also goes to replicas outside those W. They got the removal alone, and a degraded read may hear no others.

## Fix

An edit ends dead dots [only in the lines that it replaces](request-seen-in-part.md#fix), where the one limit is described too.

## Tests

`a_degraded_read_does_not_show_half_of_a_request_that_a_later_edit_has_spread` and `a_fallback_does_not_spread_half_of_a_request`. The planted bug `an-edit-repeats-every-dead-dot` undoes the fix.

## Cost

See [the other entry](request-seen-in-part.md#cost).
