---
topic: Hangs, crashes and refusals
summary: "the last voters go on guiding."
---

# One dead member keeps new owners from voting

*2027-01-05. Status: fixed, unless the ring changes again while all who take part in a move restart.*

## How it showed

When all of a partition's owners change at once, as when three mirrors join together, they do not vote while any member is dead, even one that never
had the partition. The previous owners keep their rows meanwhile, so a leave does not end. If only one owner is new and the others have all restarted,
a dead member in the new owner's data center has that effect.

## Cause

With no owner that votes, nobody knows who the previous owners are, so the new ones wait to sync with every member (`protocol/src/readiness/rule.rs`).

## Fix

An owner that loses a partition while it votes goes on guiding. Nobody can begin to vote without a sync with it, so its list of previous owners is whole until it has answered one, and stays so
until the member list next changes. A new owner that finds no guide among the owners asks the first few members of its own data center's preference list, before it syncs with anybody.

A move can take hours, and the member list changes meanwhile. So a new owner that has heard a guide, and everyone whom that names, inherits the list and keeps it up as a voter would. It must still sync with
that very run of the guide. `readiness/previous_owners.rs` has the argument.

A guide that has restarted may be on an older disk, so an heir could not go on with it. But an heir that has heard N guides keeps all their lists, and so syncs with them all. One of them still has
its rows unless N disks were lost, which is all that a restart of every owner counts on too. So such an heir votes whichever of its guides have restarted.

*2027-01-09.* Lists were kept only in memory, so a power cut during any move left a census as the only way, and that waits for every member. An heir of N guides now [stores its list](../../crates/protocol/src/readiness/heritage.rs), at level 12.
A former voter counts as a guide beside the owners that vote, if they name it and all whom it names. So an ordinary join has N guides too.

A stored list may be on an old disk, and others may have voted since on syncs that the heir has forgotten. So it is dropped if partitions move before the heir has heard every owner and previous owner again.
The new owners then take a census as before, as they do if they have heard fewer than N guides.
The model has stored lists, and passes three million schedules. Its first million also pass if a stored list is never dropped, so that rule rests on the argument alone.

To take a list from whoever says that it is still handing the partition over would need no new entry. It was rejected on paper: that may be a predecessor's predecessor, and one old disk beside a dead node would then hide a write.

## Tests

- `mirrors_that_join_together_vote_although_a_stranger_is_dead`, with the planted bug `former-voters-guide-nobody`
- `mirrors_that_join_together_vote_although_members_change_during_their_move`, with the planted bug `new-owners-inherit-no-list`
- `mirrors_that_join_together_do_not_vote_while_a_predecessor_is_dead`
- The model in `readiness/model.rs` has former voters, heirs and inquiries.
- `new_owners_vote_although_their_guides_have_restarted_and_a_stranger_is_dead`
- `new_owners_vote_although_they_and_their_guides_have_restarted_and_a_stranger_is_dead`
- `a_join_ends_after_a_power_cut_although_a_stranger_stays_dead`, with the planted bug `an-heir-counts-no-former-voter-beside-the-owners`

## Cost

A new owner makes one more round of inquiries before it copies anything. `Compared` may now list previous owners for a partition in which its sender does not vote.
A node that is moving in writes some 30 bytes for each such partition whenever the member list changes.

## Attempts that failed

We looked for a way to work out from the member list alone who can ever have owned a partition. Bounded loads and provisional numbers let any change move any seat, so there is none.

## Independent attack

The rules for former voters and heirs were read, and no fault was found. No new story was tried. The story of the mirrors now allows 30 s where it allowed 600, which is stricter.

The rule for an heir of N guides was read later, with the same result. It now has the planted bug `an-heir-of-every-guide-needs-their-very-runs`. Only the model checks that fewer guides would not do.
