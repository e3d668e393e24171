---
topic: Bounds
summary: "each copy is stored, so each counts."
---

# Equal details counted once towards a cart's size

*2027-01-05. Status: fixed.*

## How it showed

With no fault, one client sent the same add 80 times, with 60 lines and 16 KB of details on each. All were saved, and the row
had 73 MiB against a limit of 1. It then [could not travel](large-row-never-travels.md).

## Cause

The size of a cart counted equal values in one line once, so that sending a `set` again would be no growth. But each write's value
has its own timestamp, and is stored apart. Details that come with no context replace nothing.

## Fix

Every stored value counts (`causal/src/size.rs`). A `set` whose context has seen the old value is still no growth. Nothing is
trimmed, since [that once lost saved data](../old-details.md).

## Tests

`every_stored_copy_of_the_same_details_counts`, on real processes. Two tables of cases asserted the old rule, and now assert the new:
`the_size_of_a_cart` and `the_writes_that_overflow_a_cart`. The simulator's judge of refusals counts each value too.

## Cost

A client that repeats its details on every add can fill a cart, and further adds with details are then refused. An add without
them is not. A cart that already holds many copies may be over its limit after the upgrade. Nothing is taken out of it.

## Independent attack

- **Found:** quantities and empty values [still piled up](values-pile-up.md).
- The two tables and the judge follow the new rule exactly, and one table has gained a case. The judge now allows a refusal for equal copies, which is the fix.
  The fixture's timestamp keeps a second copy from being taken for the first.
