---
topic: Hangs, crashes and refusals
---

# Some writes are refused or late with W nodes in reach

*2027-01-05. Status: open.*

## How it showed

A write is refused if its links suddenly take 10 s for a round trip, or 4 s just after a heal or its peers' start. A process that takes a name at a new address holds writes
for up to 3 s. [Random search](../../docs/known-issues.md#refusals-and-delays) finds more such refusals and late writes.

## Cause

A silent node counts as unreachable after a
fixed time. A new process waits for the silence of the old one before it does anything (`protocol/src/identity/contest.rs`).

A write waits only 1.8 s for peers that already count as unreachable. So one that was sent that long before a heal is refused just after it. It does
[try them all](refused-without-a-try.md) first.

The three tests of slow links cannot pass while a node that has been cut off for ten seconds is to refuse each write within 2 s. Behind a delay of 2 s each way, nothing arrives in the
2 s after a heal, so the node sees exactly what it would if the cut had gone on. A longer wait would only move the line, and stock Redis clients would then send their adds twice.

## Fix

None has been made yet, but for [removals after a restart](removals-refused-after-a-restart.md) and [clocks that jump](clock-jumps-refuse-writes.md).

*2027-01-09.* The rest were thought through again, and nothing was built.

- **The late first refusal** is twice the last round trip, on top of the usual waits. To shorten that would refuse more writes over slow links.
- **A challenger** could relay writes to a member. But peers would have to take work from a process that they have fenced, and that may turn out to be an impostor. Its client ports are closed meanwhile, unless its seeds were late.
- **An empty disk beside a dead member** loses 0.3 s in waiting for most of its seeds. That wait keeps a stolen seed from being believed.

## Tests

These are expected to fail:

- `a_write_waits_for_a_link_that_has_suddenly_become_very_slow`
- `a_write_just_after_a_heal_waits_for_a_slow_link`
- `a_write_just_after_its_peers_start_waits_for_a_slow_link`
- `a_node_that_takes_its_name_at_a_new_address_saves_a_write_in_time`
- `a_retry_that_must_be_stored_again_is_saved_in_time_although_datagrams_are_lost`

## Cost

None yet.

## Independent attack

Three of 19,000 fresh seeds failed at `15b8eee` and `508621e`. None lost a write or gave a wrong answer, and none has a story yet.

- 9104687: a write took 2.018 s. Its coordinator had just woken, and held it for 0.2 s while it checked with its peers. A write's age counts only from its release, and an add may read its line until the age of 1.8 s.
- 4000009100651: a retried add with w=4 took 2.011 s, just after slow links had recovered. It was stored again with its twin's aliases. It is not traced further.
- 4000009100698: a write with w=3 was refused 2.1 s after a cut of 8.6 s had healed, among nodes with slow processors. The first ping from a peer reached its coordinator only 0.4 s before that.

Those three pass at `a8b68ff`, which may only mean that seeds change their meaning. Four of 21,000 fresh seeds failed there, each with a late write. None lost a write or gave a wrong answer.

- 3000077001616: [a witness was behind a queue](hot-write-waits-for-its-witness.md), which is fixed.
- 2000077000808: 2.2 s. The coordinator's clock stepped three times just after a cut. After each step it checked with its peers, and the write stood still.
- 77007391 and 2000077002313: 2.15 and 2.03 s. A retry used most of its time on owners that were slow or cut off, and then had to be stored again with its twin's aliases.
  Its deadlines leave no room for that second round. It cannot be skipped, since the answer's context must name both attempts.
