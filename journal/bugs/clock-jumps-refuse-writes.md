---
topic: Hangs, crashes and refusals
---

# Writes were refused or late when a clock jumped again and again in a cut

*2027-01-09. Status: fixed.*

**Found by** random simulation, and a model's testing of clocks in splits.

| How it showed | Cause | Fix |
|---|---|---|
| After the heal, a peer of that node took itself for reverted, and refused its writes | Each jump began a new life. Late messages of four old lives pushed the present one out of the peer's memory. Its echo then went back, which is the sign of a revert | The life that has echoed most is never the one that is forgotten |
| A write through that node took over 2 s | After each jump the node did nothing for 0.3 s, while it waited for the same members beyond the cut | Members that have let one such check run out get only a round trip in the next. Reads wait for them as before |

**Cost.** If a machine is put back to a snapshot from just such a moment, its writes wait less long for a witness that was already over 0.3 s late.

**What is left.** [A starved node](late-write-after-a-clock-jump.md) is still late, and reads with `r=3` are degraded. Both come from catching up, which a node must do since a jump looks like a revert.

**Tests.** `writes_are_saved_after_a_heal_although_a_clock_jumped_many_times_in_the_cut`, `a_write_is_saved_in_time_although_the_clock_steps_again_and_again_in_a_new_cut`.
