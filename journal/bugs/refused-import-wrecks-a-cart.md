---
topic: Saved data is lost, or a node is stuck
summary: "it cleared the cart before a later write was refused."
---

# An import that was refused wrecked the live cart

*2027-01-09. Status: fixed.*

## How it showed

Independent testing by a model, of the operator's tools. A cart of 3,000 lines was put back after `max_cart_bytes` had been lowered. The import said that it wrote nothing, and left 999 lines with no deadline.

## Cause

A large cart takes several writes, and the first clears it. A long name in a later write, an impossible deadline, or an object's second version could likewise be refused halfway.

## Fix

Before a key's first write, the import runs the node's own checks on all of it, and compares its size with the lowest limit that a member reports.
Putting the old lines back after a refusal would not do, since they may be over the limit too.

## Cost and limits

The file's other keys are still imported. Nodes of 0.2.0 report no limit. A cart that someone else fills between two of the writes can still be left in part, and the import then fails.

## Tests

`a_key_that_an_import_refuses_stays_as_it_was`, which also imports a cart of exactly the limit.
