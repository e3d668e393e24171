---
topic: Hangs, crashes and refusals
summary: "a node that hears nobody asks everybody, but waits longer after a slow pong. A fix for that refused writes on slow links, and was undone."
---

# A node that was cut off refused late

*2027-01-05. Status: fixed in part.*

## How it showed

The recorder cut one of nine nodes off, left it idle for ten seconds, and sent it writes. The first 16 were refused after 4.9 s, where the promise is 2 s. That happened in two runs of four, and in one of six at `fc66c4a`.
No answer was wrong, but a stock Redis client sends its command again after 2 s.

## Cause

A write is refused only when nearly every member has been given up on, and that takes 4.8 s from the first time that it was asked in vain. An idle node pings three
members a second, at random, so the first write had to ask the rest.

## Fix

A node that has heard nothing from any data center for 2.5 s pings every member within two seconds, and again until each has ignored it often enough to be given up on.
A node that hears even one peer does nothing new, so a data center's outage costs no more than before.

## Tests

`a_node_that_was_idle_while_it_was_cut_off_refuses_its_first_write_in_time`, with 3 to 120 nodes, and a planted bug.

## Cost

A node that is alone sends two or three pings to each member, once. A node that hears some peers, but fewer than W needs, still takes 5 s over its first refusal.

## What is left

At `f8152a8`, the recorder's `refusals` (seed 420123) again had 16 late refusals, now of 3.0 s. That node was cut off 0.8 s after an earlier cut of 3.2 s had healed.

A member is given up on after 4.8 s and twice the last round trip that the node measured, to it or to anyone (`may_yet_answer` in `protocol/src/health/mod.rs`). A node that is cut off measures no more, so one slow pong counts for as long as the cut lasts.
In the simulator, after round trips of 3 s, the first refusal took 3.0 to 5.4 s in twelve seeds. After 1.2 s it was in time. `a_node_whose_last_pong_was_slow_refuses_its_first_write_in_time` is expected to fail.

A pong that had waited out the earlier cut would explain the real run, but that is not proved. The simulator does not model the link's resends, and there the two cuts alone made no refusal late.
Those extra seconds are what keeps a slow link from refusing writes.

## A fix that was undone

**The attempt.** A slow link, it was thought, goes on delivering something. So a node that had heard nothing from anyone for 8.8 s no longer added the round trips. The test above passed, and so did one run of `refusals` with that seed.

**What it broke.** A separate check gave all the links of one of three real nodes a steady round trip of 3 to 6 s, and sent two adds a second through it. Then came a short cut, or a `kill -9` and an immediate start of both peers.
Adds were refused that had all been saved before, some of them sent 9 s after the fault had ended, with both peers up.

| Round trip | Fault | Refused with the fix | Without it |
|---|---|---|---|
| 3 s | A cut of 6 s | 27 of 70 | 0 |
| 4 s | A cut of 4 s | 24 of 66 | 0 |
| 4 s | A cut of 5 s | 24 of 68 | 0 |
| 6 s | A cut of 4 s | 30 and 31 of 66 | 0 |
| 5 s | Both peers restart | 24 of 58 | 0 |
| 6 s | Both peers restart | 27 and 27 of 58 | 0 |

The first refusal came 8.8 s after the fault began, even if it lasted only 4 s. Probably nothing is delivered while the transport shakes hands again, which takes round trips too. That was inferred, and not traced.

**Other thresholds.** The check tried two in place of 8.8 s. 10.2 s kept the tests of a lone node passing and cured the first and fifth rows, but not the second or third.
11.5 s cured those too, but neither row with a round trip of 6 s, and it failed the test that the fix was for. To count a handshake's packets as having heard from a peer has not been tried.

**Why it was undone.** The old bug makes a refusal a few seconds late. The new one refused writes that could be saved, which is worse. It had also needed a weaker definition of *unreachable* in [the evidence](../../docs/guarantees.md), which is as it was again.

With the fix undone, all six rows were run again, and no add was refused. `a_short_cut_of_slow_links_refuses_no_write` passes, and fails with that fix, which is now a planted bug. The simulator has no handshakes, so its cut is longer than the check's, to make the same silence.
