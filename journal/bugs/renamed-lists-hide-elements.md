---
topic: Saved data is lost, or a node is stuck
---

# Two renames onto one list gave one's head and the other's tail

*2027-01-09. Status: fixed.*

## How it showed

Independent testing by a model, of the Redis types, found it. Two data centers each renamed a list onto one key. The key then held a list that nobody had written, and some elements were nowhere.

## Cause

`RENAME` numbered a list's positions from zero. Both copies so used the same fields, and of two values in a field one shows.

## Fix

A copy keeps its source's positions, which have random tags (`for_copy` in `commands/src/positions.rs`). Two copies of one list still merge into one, and two different lists keep all their elements.
An imported list has numbered positions itself, so its copy gets positions from a hash of its contents.

## Test

`two_renames_onto_one_key_leave_both_lists_and_no_list_twice`.

## Cost

A rename no longer shortens positions that many `LINSERT`s have made long.
