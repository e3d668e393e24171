---
topic: Carts and causality
summary: "one that made no read is turned back if its cart has expired there."
---

# A renewal that made no read waits for a second owner

*2027-01-09. Status: current, from level 13.*

**Decision.** A home stores a plain `EXPIRE` that renews a deadline only once another owner has, and the key's next writes wait. An owner at which the cart had expired turns it back, and the entry voids it and reads.
The wait is skipped within 0.1 s of the last renewal, and ends when the write turns short.

## The problem

A home works such a renewal out from its own copy, which may lack a shorter deadline that has passed. The entry [voided it afterwards](missed-deadlines.md). Until then reads showed the expired lines, and if the entry crashed they stayed.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Always read first | A round trip more for nearly every write of a shop |
| The owner that objects voids it | The shorter deadline may be on that owner alone, and the renewal saved on the others and answered. A saved renewal would be lost |
| The home voids it | The entry may have had it saved by a second home. And the home may be the node that crashes |
| Store the adds at once, and hold back only the deadline | A read or a crash would split a transaction |
| A reader voids it, from a mark that a second owner gives | Until the mark comes, it cannot tell such a renewal from the successor of a saved one. That loses lines |
| Every renewal waits for a second owner | An edit waits until its home has merged the turn before. On a hot cart each edit would wait a round trip |
| Only one that comes over 0.1 s after the last waits | Chosen |

The last is nearly exact, and needs no state. A shorter deadline has seen the renewal before it. If renewals follow each other within 0.1 s, one of them falls within any lifetime that is longer, and then holds as a concurrent renewal does.
So only a lifetime of under 0.1 s can be missed, and `EXPIRE` counts in seconds.

What is left needs a `PEXPIRE` of under 0.1 s from another data center, which the home has missed although its own last renewal got through. The renewal is then stored, and shows until its entry has voided it.
If the entry crashes first, it holds, like any saved renewal that is concurrent with a shorter deadline.

The wait ends when the write turns short, since a write must be saved on any W nodes. The renewal then holds, as in any split. The key's next writes need the same owners, so waiting behind it costs them nothing,
provided that they age meanwhile.

## Wrong guesses

- That the wait had to end after 0.3 s, since the writes behind it would lose their turns at 0.4 s. That limit is for a delta that waits for the home's own device, and no entry leaves a keeper that answers.
  With the other owners paused for 0.4 s and a crash of the entry, an `EXPIRE` of an expired cart stayed, and took the next add with it.
- That turning the write back after 0.3 s would do. On paper, it voids the deadline just as a cut begins, when the read for a new one may be refused.

## Cost

No message is added. The home syncs after the second owner, and no longer beside it, so such a write takes up to one sync longer. Another write to the key that comes meanwhile waits for the rest of that round trip.

These are 300 adds with a renewal, each to an idle cart, on the simulator's regional links. Real nodes were not timed.

| | Least | Median | p99 |
|---|--:|--:|--:|
| Level 12 | 13.4 ms | 15.8 ms | 18.5 ms |
| Level 13 | 14.6 ms | 18.1 ms | 21.9 ms |

## Tests

`an_unanswered_renewal_through_an_owner_that_missed_an_expiry_brings_no_line_back` was expected to fail. `such_a_renewal_brings_no_line_back_whenever_it_is_read_or_its_home_crashes` tries 30 moments for each.
`turns/renewals.rs` races other commands with the wait. Five rules have planted bugs. `such_a_renewal_takes_no_later_add_although_the_other_owners_are_late` is the loss above.
