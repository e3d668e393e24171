---
topic: Wrong answers
summary: "an attempt now claims anew when a twin turns up."
---

# A login that was sent twice brought a retried add twice

*2027-01-09. Status: fixed. Found by independent testing by a model, which checked a record of clients' requests.*

## How it showed

Two attempts at an add raced, and so did two at the merge. A strict checkout then got two units, in 46 of 1,200 races with no fault.

## Cause

Each merge claimed the twin that its first read saw, and from then on looked only at its own dots. The sweep corrected that, but too late.

## Fix

A claim no longer stands once one of its dots has a live twin outside it. The attempt claims both, and so brings one and drops the other. None of 1,200 races then failed.

## Cost

Two more rounds, in that race alone.

## Tests

`attempts_that_have_each_claimed_another_twin_bring_one`.
