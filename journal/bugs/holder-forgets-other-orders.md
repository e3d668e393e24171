---
topic: Wrong answers
summary: "fences and stowed writes now both go by the owners' digest."
---

# A holder forgot fenced writes whose owners differed only in their order

*2027-01-10. Status: fixed before any release.*

Black-box testing of [fences](../holdings-that-end.md) found it, with three copies in one data center of seven nodes.

## How it showed

Two stand-ins saved degraded writes, which were fenced on two owners. Those came back on old disks. Strict reads then missed 14 of 17 writes, with both stand-ins in reach.

## Cause

A fence was for one numbered set of owners, which has an order. It replaced the stowed writes with the same digest, which has none. So each order's fence made the holder forget the others' writes. With one copy in each data center there is only one order, and every story had that.

## Fix

One fence covers all the sets with one digest.

## Test

`a_holder_forgets_no_fenced_write_whose_owners_differ_only_in_their_order`.
