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

## A slow last pong

At `f8152a8`, the recorder's `refusals` (seed 420123) again had 16 late refusals, now of 3.0 s. That node was cut off 0.8 s after an earlier cut of 3.2 s had healed.

A member is given up on after 4.8 s and twice the last round trip that the node measured, to it or to anyone (`may_yet_answer` in `protocol/src/health/mod.rs`). A node that is cut off measures no more, so one slow pong counts for as long as the cut lasts.
In the simulator, after round trips of 3 s, the first refusal took 3.0 to 5.4 s in twelve seeds. After 1.2 s it was in time.

A pong that had waited out the earlier cut would explain the real run, but that is not proved. The simulator does not model the link's resends, and there the two cuts alone made no refusal late.

**Fix.** Those extra seconds keep a slow link from refusing writes. But a slow link, or a long queue in the node itself, goes on delivering something. So a node that has heard nothing from anyone for 8.8 s
no longer adds them (`round_trip_to_allow`). Each member must still have ignored it for 4.8 s, and the first message from anyone brings the allowance back. A node that hears even one peer does as before, at any size of cluster.

**Tests.** `a_node_whose_last_pong_was_slow_refuses_its_first_write_in_time` was expected to fail, and now passes unchanged. It has the planted bug `a-slow-pong-counts-for-as-long-as-a-cut-lasts`.
`refusals` with seed 420123 had no late refusal in one run, but it did not always have one before.

**Cost.** If all of a node's links were slow, and then deliver nothing for 8.8 s, its writes are refused up to two round trips sooner. A refusal never says that a write was not stored.
