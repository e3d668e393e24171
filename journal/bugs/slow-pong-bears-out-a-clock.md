---
topic: Hangs, crashes and refusals
summary: "an add just after a deadline expired with it."
---

# A slow pong bore out a slow clock

*2027-01-10. Status: fixed in part.*

**How it showed.** Seed 4000000000391 at `8f1698b7`. An add came just after its cart's deadline, through a machine whose clock was 63 ms slow. It was stamped by that clock, and expired with the old cart. With W = 1, no other machine's confirmation corrected that.

**Cause.** A pong bounds the other clock's lead, and a node trusted its own clock if any machine's bounds included zero. One pong had taken 113 ms, and said -41 to 73. The other said 57 to 71. The rule is as old as stamps, and a change of timing drew this run.

**Fix.** A pong bears a clock out only if it does not also fit a machine that is surely ahead. Otherwise the node takes the time that is not behind, as it does when no pong fits.

**Test.** `a_slow_pong_does_not_bear_out_a_clock_that_a_quick_one_shows_to_be_behind`.

**What is left,** on paper. If the last pong of every other machine was slow, they still bear out a clock that is behind by less than they took, which is half a second at most. Always taking the upper bound would stamp every write late by a link's delay.
