---
topic: Hangs, crashes and refusals
summary: "it waits for past refusals to stop counting."
---

# `status --wait` said "Failing" of a settled cluster

*2027-01-09. Status: fixed.*

It was a known issue, seen once after a heal. A model reproduced it: cut a node off, have one strict read refused, heal, and run the command.

## Cause

The verdict counts the refusals of the last four seconds. The wait looked only at the nodes' states, which settle sooner.

## Fix

The command also waits while the verdict is "Failing", for up to 10 s after the nodes have settled. Without that bound, one client whose requests keep being refused would hold it for ever.

The two warnings of a peer that answers no handshake suggested a wrong cluster file, but not overload. A node cannot tell these apart, so both now name it. That wording has no test.

## Cost

The command can take up to 10 s longer.

## Test

`status_waits_until_past_refusals_no_longer_count`
