---
topic: Clients and operators
summary: "a retry copied a plain number that held its own first copy. It now first ends what has been passed on."
---

# A half-moved line counts once, however it comes back

*2027-01-10. Status: current, from level 13.*

**Decision.** An attempt at a merge first ends, in the guest's cart, what an earlier claim has delivered and the other cart has passed on. Only then does it claim the rest of that line.
A standby that has come to wait behind a half-moved line stays with the guest, and so does what a plain field has gained since an earlier attempt copied it.

## The problem

A `plain` move stops halfway, and leaves a 2 in both carts. A merge the other way adds the copy back, so the first cart shows 4. The first move's retry then copied that 4.
Units do not double so, since each keeps a dot of its own, and those that were passed on stay dead in the other cart. But a copy is one value, under a dot that depends on the whole line. One seed of 7,000 showed it (300000882337 at `86364e8e`).

## Options

| Option | Verdict |
|---|---|
| Leave out the units that derive from the first copy | They cannot be told once they have come through a third cart. And what is left has the first copy's dot, which is dead, so the line would be lost |
| Subtract the first copy when the second is sent | Every later attempt must work out which sums each earlier one sent. It does nothing for a retry on other terms |
| Finish the stopped merge first, by itself | If its graft never arrived, a counter of 5 that has since been raised to 6 is copied as 5, with a hidden 1 |
| **End the earlier claim's dots, if their graft or copy has left the other cart** | Chosen. It is the write that the stopped merge owed. It takes one more round of claims, and only then |

A graft has left if that cart has the dead dots of a move, or an accepted claim on it, or if it is back in the guest's.
A line that has gained nothing is not ended by itself, since only a merge's last write drops the deadline of a cart that it empties. It is just not sent again in another form.

If somebody has lowered the units that came back, the line moves as it shows. She has seen both copies, and may have meant to take one off.

## Wrong guesses

A search tried every sequence of up to four merges among three carts, each on any terms and stopping or not, and then their retries in two orders.

| Build | Wrong, of about 25,000 |
|---|--:|
| The rule above, only where a plain copy is involved | 462, many of them lost lines |
| And later standbys stay | No count was kept, but 36 lost the line |
| And the rule holds on any terms | 126, all doubled |
| And the dots that mark the move ignore the tickets of `max` | 0 |

- That the bug could only double a line. A copy that has gone round waits behind its own ancestor, and a merge drops the standbys that wait in a line which it moves. That was the only copy left.
- That a retry protects a line by leaving it with the guest. It ended the claim too, so the next merge could not tell what had come later, took the line for delivered, and lost it. With no claim, all now counts as later.
- That the sweep copies what was claimed. It took the number from the whole line, so an add that it left behind was in both carts.
- That a retry may copy a plain field again. If the guest had added 8 to a half-moved 2, the copy of 10 yielded to the first, and the add was lost. Random histories on real nodes showed that in 5 of 100. The retry now leaves the 8 with the guest.
  Replacing the first copy would not do, since the second would then wait behind any units that the shopper has added.

## What is right as it is

One side of a split brings a line as units, and removes them. The other copies it as `plain`. The copy then shows, as any set does that a removal has not seen (seed 300000777452 at `4c0cec70`).
A copy that ended with those units would also take the part of its number that the remover never saw.

`a_line_counts_once_however_it_goes_round_three_carts` tries up to eight merges with retries and sweeps, and has passed 100,000 histories.
