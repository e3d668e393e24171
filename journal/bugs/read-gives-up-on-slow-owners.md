---
topic: Wrong answers
---

# A read gives up on slow owners

*2027-01-05. Status: fixed.*

## How it showed

The recorder used to excuse every answer that said `degraded`. Once it excused only writes that were out of reach, one run of `slow` (seed 310107) had over 900 degraded reads that lacked a saved add or
removal while every node was up and in reach. Nearly all of those writes were degraded too, or made by a Redis command. Two of the reads, in that run and in `overload`, lacked a write that was not.

## Cause

`verdict`, in `crates/protocol/src/coordinator/read/quorum.rs`, settled for a degraded answer after `DEGRADE_AFTER`, which is one second, even while it expected a reply.
That was a choice: a shop gets its cart in time, with a flag. But the requirement is that a fault costs time and never a right answer.

## Fix

A read waits for each replica that is not down and has yet to answer, for up to 8.8 s. That is the longest round trip that the store puts up with anywhere.

## Tests

`a_read_waits_for_slow_owners_that_have_a_saved_write`, which was expected to fail until now.

## Cost

Behind slow links or disks a read takes as long as its second slowest owner, and so does a Redis command that reads first. A client that times out sooner gets no answer.

## Attempts that failed

Waiting without end. An owner that answers pings, and whose pages never arrive, then kept a read unanswered for good.

## Independent attack

- **A read still gave up after a second on the owner that it asked again**, once a holder had let go of its hints. And its three round trips shared the 8.8 s, where each now has its own.
  `a_read_behind_a_slow_link_waits_for_the_owner_that_it_asks_again` failed before that.
- **A listing gave up on slow holders after a second**, and left out their carts: `a_listing_waits_for_slow_holders`.
- [A strict read could wait for ever](second-round-never-ends.md) behind a narrow stream.
