---
topic: Tests and examples
summary: "two of its writes shared a millisecond."
---

# The test of equal details failed on a fast machine

*2027-01-05. Status: fixed.*

## How it showed

`every_stored_copy_of_the_same_details_counts` failed in 7 runs of 12. The eleventh add was accepted, and no size check had been made.

## Cause

Equal values with the same timestamp are stored once, and a timestamp counts milliseconds. Two of the test's adds often fell in the same one. The cart was then truly under its limit.

## Fix

The test waits 2 ms before each add. Its limit and its assertions are as they were.

## Tests

It passed 24 runs of 24.

## Cost

None.

## Second opinion on the changed test

From a separate reading: it is as strict. It injects no fault, and the wait only makes sure of the twelve distinct copies that its assertions assume.

## A second test of the kind

CI later failed in `an_item_whose_name_means_something_to_the_json_library_is_exported_and_imported`, which got 1 for 2. It sets a line twice with one context, so the sets are concurrent, and it expects the second to show. Within a millisecond a hash decides. The export and the import had no part in it.

| 1,500 such pairs, on one node with its data in memory | The first set showed |
|---|--:|
| Back to back | 190 times, each sent under 1 ms before the second |
| 2 ms apart | Never |

The tests' HTTP client now lets the clock move before any change with details or text, so no test has to remember it.

**Not built: a home that dates a set after the field's latest.** The same timestamp begins lifetimes, and a key with over a thousand sets a second would run ahead of the clock. Two nodes' clocks differ by more than this anyway, and both values are kept.
