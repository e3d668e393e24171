---
topic: Hangs, crashes and refusals
summary: "the probes that reads need keep their pace."
---

# A strained node was slow to find a holder or reader that had come back

*2027-01-09. Status: fixed.*

A model's review of [the slower upkeep on full links](upkeep-keeps-a-link-full.md) suspected this, and a story in the simulator showed it.

## How it showed

Of 30 nodes, one data center's link flapped for over a minute and then stayed down. A degraded write was saved there. Only the ways between its holders and one reader came back.
Two seconds later, a strict read through that reader lacked the write, and did not say `degraded`. Without the flapping it had the write.

## Cause

A strained node's silent peers shared one probe a second. With twenty of them, a return could go unnoticed for 20 s, and the guarantee allows 2 s.

## Fix

Three kinds of silent peer are probed every 1.4 to 1.8 s, whatever the strain:

- one that this node could not tell of a write that it holds;
- one that has said that it is a holder;
- one that has been asked what it holds.

All others still share the one probe.

## Wrong guesses

The first story used the thin link of the earlier fix, and missed the write in only one read of sixteen. Then most readers passed because an earlier one's read had repaired their owners. Each reader now has its own run.

## Cost

While there are holders, a full link carries more probes. Thirty nodes still settle across 8 kB/s.
The 120 nodes of seed 1000000000006 did not settle in the one run with this fix. That seed [has gone both ways before](upkeep-keeps-a-link-full.md#what-is-left), and we did not find out whether these probes decided it.

## Tests

`a_strained_holder_tells_a_reader_within_two_seconds_of_its_return`, `a_strained_reader_finds_a_holder_within_two_seconds_of_its_return` and `a_strained_reader_goes_on_calling_those_who_may_hold_its_key`.
