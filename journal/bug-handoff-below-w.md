# A handoff left fewer than W copies

*2027-01-05. Status: fixed.*

## How it showed

Two of three data centers were lost, and their nodes removed. Adds were then saved on two nodes: the one owner and a fallback. When one
disk was lost afterwards, so were the adds that it owned.

## Cause

A handoff let a row go once every owner had it. That is N copies only while no data center is short of members. Here it was one.
The simulator's ledger knew of this, and excused it.

## Fix

While a partition has fewer than W owners, its first active fallbacks make up the number. They are its *stand-ins*, and follow from the member list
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

Only while the owners are fewer than W. A stand-in holds rows that it does not own, and offers all of a partition's rows again after each new one. A lone owner
that restarts does not vote until every member has answered it.

Rows do not record the `w` of their writes. A write that asked for more than the cluster's W may be let go to the owners alone, if those are W or more.
