---
topic: Wrong answers
summary: "it repeats the removals that it has read."
---

# A trim or a pop could be undone after its retry was answered

*2027-01-09. Status: fixed where the retry's read is not degraded. Found by a model's review of the manual.*

## How it showed

An `LTRIM` reached one replica and got no answer. Its retry found the elements gone, and was answered. That replica then failed, and they were back.

## Cause

A removal repeats earlier ones in the fields that it names. A trim or a pop names none that it finds gone.

## Fix

Each also removes a field that stands for all elements and members, and so buries every dead dot of its read. [That had been rejected](../sets-lists-and-counters.md#what-we-had-missed), since it could spread half of another client's request.
But a read that is not degraded has shared such a request with W owners. After a degraded read, a trim repeats nothing.

## Cost

A trim or a pop that takes nothing is now a write, if its key has ever lost anything. An older node ignores the burial.

## Tests

`a_removal_lasts_though_it_found_nothing_after_one_that_was_never_saved` has four more cases, and fails without the fix.
