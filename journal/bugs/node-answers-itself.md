---
topic: Hangs, crashes and refusals
summary: "a question to itself was repeated at once."
---

# A node went on answering itself

*2027-01-05. Status: fixed.*

## How it showed

Twice while [marks](reads-miss-degraded-writes.md) were being built, a seed of the random search never finished. The second time the process took all of its machine's memory.

## Cause

A node handles its messages to itself before it ends the present event, and no time passes meanwhile. So any question that is repeated at once on an answer that does not
satisfy it is an endless loop, if the node happens to be asking itself.

- A read asked its nearest voter again after a holder had let go of a row. That voter was the coordinator, which had since stopped voting.
- A degraded write asked an owner to pass its mark on each time that it was looked at. That owner was the coordinator, and the write was waiting for the news of a ring.

## Fix

Each of those is now sent at once only one time. Any further try waits for a timer.

## Tests

`a_coordinator_that_has_stopped_voting_meanwhile_asks_another_owner_again` never ended without the first fix, and `two_thousand_seeds_keep_the_promises_and_reach_the_rare_paths` without the second.

## Cost

None. Nothing yet bounds the messages that a node sends itself in one event, so a third such mistake would hang a node as these did.
