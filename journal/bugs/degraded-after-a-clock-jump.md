---
topic: Hangs, crashes and refusals
summary: "they were reads of all three owners, of which one was catching up."
---

# Reads are degraded just after an owner's clock has jumped

*2027-01-05. Status: open for reads of every owner, which are all that it affects.*

## How it showed

In the recorder's `crashes` (seed 420110, at `f8152a8`), one node's clock was a day behind, and was put right. In the next 2.2 s, eleven reads said `degraded`, through all nine nodes, with every node up and in reach.
The last three came late enough to count as findings. The machine's load average was up to about 120. No answer was wrong.

`links` (seed 410154, at `a316d8b`) had six such findings, up to 3.2 s after three clocks were put right, and `crashes` had one at `6f02adf`.

## Cause

They were reads of all three owners. Three in a hundred of the recorder's reads ask for `r=3`, and the record did not say which.

The same seed showed it in both of two runs of a build that printed the state of each degraded read. Every such read just after the jump had asked all three owners, and had two votes. The third was the node with that clock, which was catching up.
A peer had started within what looked like its pause, and [so could not vouch for it](late-write-after-a-clock-jump.md). Catching up begins with a wait of 2 s, for old acknowledgements to expire.
In the second run the record had each read's R, and both findings had `r=3`.

## Fix

None. The node cannot tell the jump from a revert, so its vote could be wrong, and the flag says truly that the read has fewer votes than it asked for. The read could wait for the third vote instead.
But then every such read would take seconds, and still be degraded, for as long as a node is filling an empty disk.

The recorder now notes each read's R, and gives these findings a name of their own. It still counts them.

## Tests

- `a_read_of_every_owner_is_not_degraded_after_an_owners_clock_has_jumped` is expected to fail.
- `a_quorum_read_is_not_degraded_after_an_owners_clock_has_jumped` is the same story with `r=2`, and passes.

## Cost

None.

## Attempts that failed

36 simulations of nine nodes had keyed adds and reads of six carts, some hundreds a second, around a jump of a day. No read was degraded. They looked for a fault in ordinary reads, and there was none.
