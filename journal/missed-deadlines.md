---
topic: Carts and causality
summary: "a checkout drops a renewal that it could not see, so that takes no later add."
---

# A checkout drops the deadlines that it missed

*2027-01-08. Status: from level 12, footings are replaced by [flags and drops](flags-and-drops.md).*

**Decision.** A renewal names its cart's first deadline. If that is dead, a checkout has missed the renewal, which then takes later lines only while an earlier one is left. A replica checks the line that a write was made beside,
an amendment takes along the lines that copied its birth, and a node that is unsure of its clock counts on from when it was sure. Where the two conflict, keeping an add beats expiring on time.

## The problem

[Stamps](stamps.md) lost adds that the owners' notes had kept. The model that found some was not in the repository, and had rules of its own. `crates/expiry/src/model.rs` now runs the real ones on five rows. Histories that fail, of 10,000 each:

| Histories | Before | After |
|---|---|---|
| One cut: a deadline from before a checkout takes a later add | 50 | 0 |
| Any two nodes: so it does, although the add's nodes knew of the checkout | 2 | 0 |
| One owner misses each request: unlike Redis | 2 | 0 |
| The same, with adds that overlap: a line is lost | 3 | 0 |
| The same: a line is kept too long, even after repair | 119 | 40 |

Both columns have the final checks. The first ones found 7 and 11 in the second and fourth rows, partly [by mistake](#wrong-guesses). The tests run 2,000 seeds.

## The rules

1. **A renewal names the first deadline.** Renewing supersedes a deadline's dot, and emptying the cart kills it. So the row already said that a checkout had raced with a renewal, and nobody had asked. It takes 11 bytes in a deadline, and none in a deleted cart.
   A first deadline has nothing to name, so it counts as missed if an owner was out of reach and every line was over a second old. Strings are exempt, since a login must end.
2. **A write that knows of such a checkout takes a new birth**, which the deadline is always for. Otherwise a clear with an old context, and a later removal, dropped a deadline with no fault at all.
3. **A home names one line that its write leaves**, and a replica that has that dead sends its outline. That is 10 bytes in a store to a cart that has lines. Only an add that races with a checkout takes a second round.
4. **Followers.** A replica that merges an amended birth gives it to the later lines that had copied the old one. A line that comes after the amendment is doubted anyway.
5. **The clock.** Seed 4000000000252 counted on from the agreed time, which is a lower bound, and only after a second with no pong. A starved node gets pongs that are seconds old. It now counts from its last estimate that a prompt pong bore out.
6. **A clear ends in its second round what it spared by mistake.** In seed 4500000000103 only one clock had seen a lifetime begin, so the clear's context gave its earliest end, 3 s before the true one.
   The clear spared it as passed, and it then took a line that the clear had left. Replicas now send outlines from that earliest end on. Never sparing such a lifetime would bring expired lines back.

## Options

**The time of each emptying, in the deleted cart.** It is exact for a checkout, and it is what stamps replaced: 7 bytes or more for good, in every context too.

**A deadline needs proof that its cart was never empty**: a line from before it, or a record from the removal of the last such line. On paper only. It rebuilds sightings, and with no fault a swap that races with a renewal would drop the deadline.
It would still lose the add if both sides removed the same line, since that row equals the one in which only one did.

**No birth for any degraded add.** On paper only. It covers the small side alone, and every such line would outlive its cart once the older ones were removed.

**Doubt a birth of which the replica has no line.** Built first, with no change to messages. It left 6 losses in 30,000: each of two copies lacked another removal, so each still had a line of that birth.

## What is left

- A first deadline that is given before its node notices a cut leaves no sign, so a checkout beyond the cut does not drop it. A node with no work for an owner notices nothing.
- Two sides that empty a cart only between them drop no deadline. Neither saw it empty, and the row is that of a cart which never was.
- An add can be amended *to* a birth that is itself about to be amended. A merge keeps the later of two amended births, so it outlives its cart.
- An unanswered renewal through an owner that missed a shorter deadline brought lines back. From level 13 it [waits for a second owner](seconding-renewals.md).
- An old deadline whose lines were all removed takes no other line after an upgrade. That was listed as a bug, but formats 4 and 5 showed such a cart with no deadline, and [it may have been emptied](bugs/line-outlives-its-cart.md). Its test now demands the line.

## The model of hiding

`protocol/src/expiry/model.rs` again checks that nothing is left behind, and has the refresh and the pen in one run: 1,968,900 states. One excuse is new. A pen may stay if a clock that stamped it had jumped ahead too lately for a pong to tell.

## Wrong guesses

- That the two unexplained losses in 2,000 were one bug. Most followed a line that had been kept too long: the next `EXPIRE` found a cart where Redis had none, and rightly took later adds. The others were the two copies that each lacked a removal.
- That an add on nodes which hold only removed lines must begin a cart. If its birth is unknown and a cart lives elsewhere, it joins that, as on Redis.
- That only a checkout kills a first deadline. So did the first `EXPIRE` after an expiry, which brought amended lines back in 37 histories of 10,000. A past spell now keeps its first deadline.
