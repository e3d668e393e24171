---
topic: Wrong answers
summary: "an edit that depends on its read is never merged out of turn."
---

# A script lost confirmed updates, and no metric said so

*2027-01-09. Status: fixed.*

Found by independent testing by a model, of the Redis port.

## How it showed

Six connections ran a script that adds one to a number, while others pipelined scripts for other keys through the same node. 16 of 34 confirmed updates were lost, with no fault.
`cartwheel_turns_lost_total` stayed 0.

## Cause

An overtaken script waited so long to be run again that its hold lapsed. After three holds a home merges any edit as it is. That is right for `HSET` or `DEL`, and wrong for whatever writes on the
strength of what it read.

An edit that needs dots went out of turn as it asked for them, and only deltas are counted. Its delta then passed as the holder's.

## Fix

- A script, a pop, `NX`, `XX`, a strict `take`, and a transaction that is watched or shows what it removes, never ask to be merged (`api/src/turns.rs`). After twelve tries they are refused, and nothing is written.
  Any other `take` is then merged, and says `degraded`.
- A holder's delta passes unjudged only if its read had the home's copy.

## Cost

Through a node that stalls twelve times in one such command, the command is refused although W nodes are in reach. Each stall delays the key's other writes by up to 0.45 s.
Adds, sets and removals are never refused for this.

## Tests

`an_edit_that_needs_its_turn_keeps_it_however_many_holds_lapse` and `an_edit_that_loses_its_turn_as_it_asks_for_dots_is_counted`, each with a planted bug.
`an_edit_that_requires_its_turn_is_refused_and_never_merged` is a unit test: no test makes a real node stall twelve times.
