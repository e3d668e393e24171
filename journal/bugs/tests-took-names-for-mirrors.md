---
topic: Tests and examples
summary: "they now ask the cluster."
---

# Three tests failed now and then, because they took names for mirrors

*2027-01-05. Status: fixed.*

## How it showed

On a busy machine, `a_fallback_keeps_its_hint_until_every_owner_has_it` failed in its set-up: no key had the owners east-1, central-1 and west-1.

## Cause

The test took those three for [mirrors](../mirrors.md). Nodes usually take their numbers in the order of their names, but nothing promises that when they start
slowly. We infer that this happened, since only different numbers leave three such nodes with no key in common. Two tests of repair made the same assumption.

## Fix

The three tests ask the cluster which nodes are mirrors. Their steps and checks are as they were.

## Tests

That test, `repair_alone_mends_an_owner_whose_hints_were_destroyed` and `a_read_repairs_owners_that_cannot_reach_each_other`.

## Cost

None.

## Independent review

Only the names changed. Every step, wait and check is as it was, for the same roles.
