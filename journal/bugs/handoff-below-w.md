---
topic: Saved data is lost, or a node is stuck
summary: "stand-ins keep rows while the owners are too few."
---

# A handoff left fewer than W copies

*2027-01-05. Status: fixed.*

## How it showed

Two of three data centers were lost, and their nodes removed. Adds were then saved on two nodes: the one owner and a fallback. When one
disk was lost afterwards, so were the adds that it owned.

## Cause

A handoff let a row go once every owner had it. That is N copies only while no data center is short of members. Here it was one.
The simulator's ledger knew of this, and excused it.

## Fix

While a partition has fewer than N owners, its first active fallbacks make up the number. They are its *stand-ins*, and follow from the member list
as owners do. A handoff goes to them as well as to the owners, and releases only if its recipients are W. A stand-in hands its rows on and keeps them. It then
has nothing left to do, and counts as settled, until it gets another row or the member list changes.

Two things follow from that.

- A lone owner may have an old disk, and its stand-in the only copy of a write. So it now takes a census at every start, as it did on an empty disk.
- A leaver needs W other nodes to hand to. The order to leave is refused without them. If they go after the order, the leaver waits.

It would have been simpler for every fallback to keep whatever it has. But a leaver's copy must still go somewhere, and a removal that reached
another fallback would never erase the first one's copy.

## Tests

`a_write_keeps_w_copies_when_its_owners_are_fewer`, `a_leaver_hands_its_copy_to_a_stand_in_and_the_last_w_members_may_not_leave` and
`a_lone_owner_on_an_old_disk_catches_up_from_its_stand_in`, with two planted bugs. The ledger now counts stand-ins among the copies that are due.

## Cost

Only while the owners are fewer than N. A stand-in holds rows that it does not own, and offers all of a partition's rows again after each new one. A lone owner
that restarts, with W above one, does not vote until every member has answered it.

A stand-in that is down holds up the release of hints and the end of a leave, as an owner does. One that is lost is not filled again from the owners.

## Independent attack

- **A write with `w=3` was let go to two copies** once a data center had been removed, since stand-ins at first made up only the cluster's W. Rows do not record the `w` of
  their writes, so stand-ins now make up N. `a_write_that_asked_for_more_than_w_copies_keeps_them_when_its_owners_are_fewer` failed before that, and has a planted bug.
  The first two tests above now ask for three copies where there are three members.
- **Orders to leave that cross** can leave fewer than W members. Seed 12127 did so, and never settled. The leavers are right to wait, though they repeat their handoffs
  without rest meanwhile. The simulator's operator now starts another node, as the runbook says to: `leavers_whose_orders_crossed_wait_until_w_members_remain`.
- **The changes to the simulator's checks.** The ledger asks for more copies than it did, so it is stricter. The verdict lets a row stay on a node that is no owner only if that
  is a stand-in and the owners cover its row, which cannot happen with N owners. Neither hides anything.

## Second opinion on the changed tests

From a separate reading: they are as strict. The traps ask for more copies, and so does the ledger. The verdict allows a row on more nodes, but only on the stand-ins that must now have it.
The operator joins a node only while a leaver waits and fewer than W members stay, where no correct cluster could settle. No limit or seed has changed.
