---
topic: Hangs, crashes and refusals
summary: "a node that stops calls its backup off."
---

# SIGTERM waited for an upload

*2027-01-10. Status: fixed. Found by a model, in black-box testing of the operator's tools.*

## How it showed

A node closed its ports, and stayed for the 24 s that its upload took. That grows with the data.

## Cause

The runtime waits for its blocking tasks, and nothing told this one to end.

## Fix

Every call to the bucket ends when the node stops. So do the check of a copy, and a copy to another volume. The stop took 2.0 s. That backup lacks the copy of the node, and says so.

## Test

`a_node_that_stops_or_dies_in_an_upload_neither_waits_for_it_nor_keeps_the_copy`.
