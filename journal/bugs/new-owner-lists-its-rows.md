---
topic: Hangs, crashes and refusals
---

# A new owner listed its rows to the other owners

*2027-01-09. Status: fixed.*

## How it showed

We simulated a join beside a leave, to see why `churn_sends_little_more_than_what_changed_owner` comes near its limit. No row was fetched twice, even with the sources paused.
But each new owner sent both other owners the key and digest of every row that it had fetched. With rows of 130 bytes, that was a quarter of all that was sent.

## Cause

An owner that compared trees with the newcomer before its first row had come found it empty, and so took a cursor at the start of its log. Its next pull then read the whole move.

## Fix

An owner that is moving in gives a cursor only to one whose tree is the same. The others compare again once it has moved in.

## Test

`a_new_owner_does_not_list_its_rows_to_the_other_owners` lists 2,242 keys for 1,334 rows without the fix.

## Cost

One more comparison for each pair of owners, and a walk if writes are in flight.

## What is left

It is not what the live test meets, whose first round sent 1.30 times what moved before the fix, and 1.28 after, in one run each.
Nor is it work left over from loading the carts: in a run of seven rounds, the three joins beside a leave sent 1.30, 1.26 and 1.20 times, and the other rounds 1.15 to 1.21.

The difference is a listing after all: about 21,000 keys in a first round that sends 1.3 times, and under 3,000 in one that sends 1.17. The lower figure comes on slow machines, whose nodes find some cursors unknown.
We infer that those cursors date from the founding's census, when neither end had a row, and last until the log is first trimmed, after 20 s.

When a join and a crash move the same partition in two data centers, a new owner may fetch rows twice: at worst 2,200 of 23,600, with slow disks. We infer that it pulls from the other new owner while it walks an old one.
Neither has been fixed.
