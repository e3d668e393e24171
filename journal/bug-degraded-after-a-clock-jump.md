# Reads are degraded just after an owner's clock has jumped

*2027-01-05. Status: open.*

## How it showed

In the recorder's `crashes` (seed 420110, at `f8152a8`), one node's clock was a day behind, and was put right. In the next 2.2 s, eleven reads said `degraded`, through all nine nodes, with every node up and in reach.
The last three came late enough to count as findings. The machine's load average was up to about 120. No answer was wrong.

`links` (seed 410154, at `a316d8b`) had six such findings, up to 3.2 s after three clocks were put right, and `crashes` had one at `6f02adf`.

## Cause

It is not known. This much is:

- All eleven were of keys that the node with that clock owns. It logged the jump as a pause, and the other two owners logged nothing.
- Another node had restarted 6 s earlier, after 7 s in which degraded writes may have been made. After such a restart [a jump makes a node catch up](bug-late-write-after-a-clock-jump.md), so it probably did not vote.
- The reads took 14 to 94 ms, so none ran out of patience.

## Fix

None.

## Tests

None shows it. Only the recorder has.

## Cost

None.

## Attempts that failed

36 simulations of nine nodes had keyed adds and reads of six carts, some hundreds a second, around a jump of a day. Some also had retries, a crash and restart of another node, or a slow disk on the node that jumped.
No read was degraded.
