---
topic: Saved data is lost, or a node is stuck
summary: "a passed deadline is left out, and an import spares a renewed cart."
---

# Putting a cart back from a backup deleted it

*2027-01-10. Status: fixed. Found by a model, in black-box testing of the operator's tools.*

## How it showed

The two commands in the manual both exited with 0. The live cart was deleted, and nothing was put back.

## Cause

`export --key` wrote the deadline that the cart had in the backup. The shop had renewed it since, and `import` takes a line that has expired for an order to delete.

## Fix

`--key` leaves out a deadline that has passed, and says so. Moving it on by the age of the backup was rejected: a cart that had five minutes left would go again in five minutes.

A deadline can also pass between the two commands. So the import of a file leaves a key alone if its line has expired and the key has a later deadline, or none. It names those keys and fails.
At first a key with no deadline was still deleted, as the manual had said. A second tester lost a cart that had been made permanent, and a shopper's next cart.

## Test

`one_cart_comes_back_as_it_was_although_its_deadline_has_passed_since` and `an_expired_line_deletes_no_cart_that_has_been_renewed`.
