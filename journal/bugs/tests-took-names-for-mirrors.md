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

## A fourth test

At `d5c72183`, on a starved host, `members_that_go_between_two_copies_are_members_of_the_restored_cluster` waited two minutes for east-2 to leave. It passed 42 other runs, and we guessed at hints left by a starved fill.
The logs showed west-2 starting before west-1. The test cuts east-1 from west-1, which is harmless only if they are mirrors. Otherwise west-1 shares east-2's partitions, and east-1 must sync with it before it takes them, so the leave rightly waits.
With the cut moved to the node that is no mirror, the test hung on its first try. It now asks the cluster for the mirror, and nothing else in it changed.
