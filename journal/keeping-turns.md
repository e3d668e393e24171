---
topic: The network
---

# A command keeps to its owner, and an add's answer is sifted there

*2027-01-08. Status: current.*

**Decision.** A Redis write stays with the key's first owner in its data center until that has been late for 0.4 s, and its line there may be of any length. The owner remembers for 2 s what followed each add, and takes that
out of whatever other nodes report. The entry counts a write as having lost its turn unless it knows that it had one.

## The problem

[The check of `08cd7b60`](results/promise-checks.md#08cd7b60) lost an edit's turn in 86 of 9,466 races on busy nodes, and gave adds one answer in 103 of 210 in a cut. The metric stayed 0. There were seven causes, and each now has a story.

| Cause | Now |
|---|---|
| An entry left an owner that was 50 ms late, and a home in another data center merged the delta | It waits 0.4 s, measured for the peer and not for the request |
| Only a home counted, and only if its own copy differed. A delta that was sent on had no claim | The entry counts whatever was not saved by that owner alone |
| A key whose line took 0.7 s merged all its edits for seconds | Deleted. After a lapse, that entry's edits go to the back |
| With several owners in a data center, each was its own home | All go to the first |
| An edit whose row had left the home's memory was let through | It waits for the device |
| Once a stand-in had held a write of another home, every add read its line afterwards, and was told of later adds | The home sifts the read |
| A `Store` that was sent again as short was reported on again, with later writes | Only a replica's first report counts |

This departs from the plan, in which every write leaves a home that is 50 ms late. The plan's model has no clock, and lets an entry leave at any time, so it covers both. Writes by HTTP and `CART.WRITE` still leave at once.

## Options for an add's answer

Only the last was built.

**Read before the turn.** All that the read shows is then earlier. But some doubts arise only as the write is saved, so the later read would stay too. And in a rejoin every add would take two rounds.

**The home asks the holders beside its `Store`.** That saves a round. But an entry may reach a holder that the home cannot, and the home would find that out only after 1.6 s.

**Drop the home's own newer dots.** It needs no memory. But a write that was numbered here and saved elsewhere may have been answered before this one began.

**Remember what followed.** It serves every report and every read alike. A read that finds news costs one more local round trip.

## What it costs

- When an owner dies, Redis writes to its keys from its data center wait up to 0.45 s, once.
- A line has no limit but the number of connections. Each edit takes up to three local round trips, so 300 through a link of 4 ms took over 2 s. Where time and a right answer collide, we chose the answer.
  To shorten lines, run the waiting jobs of all a node's connections as one.
- A home keeps about 200 bytes for each add of the last 2 s.

## What is left

- A read is not counted if it passes over a late owner. It can then miss a write that has had its turn and is not yet answered.
- If a later edit repeats a removal that only a holder had, the sift takes it for that edit's own, and the add counts those units. It takes a split and a race at once.
- An edit that lapses with dots in hand, and then comes to no change, leaves them a gap.

## Wrong guesses

That a lapsed hold let the late delta be merged, since each lost race had taken over 0.15 s. That delta did get `Again`. But its entry had already sent it elsewhere, and so could not start over.

That the sift could drop the add's own dots in any state. When a set through another home had replaced the add, the answer had both. The random search found that.
