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
