# Two owners on old or empty disks answer before they have caught up

*2027-01-05. Status: open.*

## How it showed

Two of a cart's owners come back on old or empty disks while the third is out of reach, or all three owners are new and lose sight of the previous
ones. They then answer that the cart is empty, or show what was checked out. The answers are degraded.

## Cause

One sync with any other owner is enough to answer, so two that are equally far behind satisfy each other (`protocol/src/readiness/rule.rs`). An old
disk looks like any restart.

## Fix

None has been made yet.

## Tests

These are expected to fail:

- `two_owners_on_empty_disks_do_not_answer_on_each_others_word`
- `two_owners_on_old_disks_do_not_answer_on_each_others_word`
- `three_new_owners_do_not_answer_on_each_others_word`
