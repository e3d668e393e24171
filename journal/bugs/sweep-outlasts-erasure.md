---
topic: Security
summary: "a sweep that is late leaves its pace behind."
---

# Expired carts outstayed `--erase-within`

*2027-01-05. Status: fixed.*

## How it showed

A node swept about 1,000 keys a second, unless `--pace-floor` was raised. If more than that fell due for good and were not read, they piled up, and their
erasure waited.

## Cause

The sweep took only the pacer's spare credit, and knew nothing of `--erase-within`.

## Fix

Once the cart that a sweep has come to has been due for a sixteenth of `--erase-within`, the sweep asks the pacer for nothing, and takes eight steps at each tick.
It is then bounded only by the 512 carts that it may have under way. It runs up no debt, so repair keeps its own pace.

## Tests

`carts_that_fall_due_together_are_swept_in_time_to_be_erased`.

## Cost

A backlog that is over 90 minutes old, by default, now slows requests, and passes `--pace-ceiling`. So does the one that a long outage of an owner leaves. How much has not been measured.
A sweep costs about what the write that made the key did, so a node that spends over half of its time on making such keys has to slow that down to keep up.

## Independent attack

The change was only read. A late sweep destroys nothing that a paced one would not, since both go by the same horizon.
