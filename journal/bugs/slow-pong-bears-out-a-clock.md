---
topic: Hangs, crashes and refusals
summary: "an add just after a deadline expired with it."
---

# A slow pong bore out a slow clock

*2027-01-10. Status: fixed.*

**How it showed.** Seed 4000000000391 at `8f1698b7`. An add came just after its cart's deadline, through a machine whose clock was 63 ms slow. It was stamped by that clock, and expired with the old cart. With W = 1, no other machine's confirmation corrected that.

**Cause.** A pong bounds the other clock's lead, and a node trusted its own clock if any machine's bounds included zero. One pong had taken 113 ms, and said -41 to 73. The other said 57 to 71. The rule is as old as stamps, and a change of timing drew this run.

**Fix.** A pong bears a clock out only if it does not also fit a machine that is surely ahead. Otherwise the node takes the time that is not behind, as it does when no pong fits.

**Test.** `a_slow_pong_does_not_bear_out_a_clock_that_a_quick_one_shows_to_be_behind`.

## If every pong is slow

That was first only reasoned. Three stories then lost an add with `w=1`:

| The node's pongs | Its stamp was behind by | Fix |
|---|---|---|
| All took 300 ms, and its clock was 250 ms slow | 250 ms, since each pong fitted its clock | It stamps with a *ceiling*: the least upper bound that any machine's last pong gives, less the 20 ms by which right clocks may differ |
| All had taken over 500 ms since it started | A pong's way back, since it kept no offset from such a one | The ceiling goes by pongs of any age and speed |
| None had come, though other answers had | Any amount. It counted on a replica's confirmation, which such a write does not await | Its lines get a [lone birth](slow-clock-at-a-start.md) |

The ceiling is never behind: if the node's own clock is wrong, every other is right. It is ahead by a ping's way out, so on slow links an add that came just in time outlives its cart. Only writes to one node pay that.

**Wrong guess:** that the ceiling could be the node's estimate for every purpose. A confirmation carries its replica's estimate. A node that had been paused made all of its peer's pongs slow, and that peer then "corrected" a right stamp by 376 ms, in a second round. `a_hiccup_costs_no_actor_and_no_vote_even_with_a_member_down` caught it.

The first story at first passed without the fix. Its witness was as slow as its pongs, so the home reviewed the add 300 ms later, when the deadline had passed even by its clock.

## A clock that is set back a little

Seed 3000000000289 then lost an add with W = 4. Its node's clock had gone to 178 ms slow, and no pong had come since. A node that is unsure counts on from when it last was sure, but in the first second it did so only if its clock was over 200 ms behind that. The slack is for a jump of the steady clock, of which a first step of 200 ms passes for running.
The replicas would have corrected the stamp. But the write took 14 s, by when the cart had been destroyed with the line in it. With `w=1` nothing need be slow.
A node that sees its clock go back, with no pause, now counts on at once.

**Tests.** `a_late_add_to_one_node_stays_although_every_pong_is_as_slow_as_its_clock`, and the three that follow it.
