---
topic: Saved data is lost, or a node is stuck
---

# The feed lost changes, or its cursor, when nodes left

*2027-01-09. Status: fixed.*

Found by independent testing by a model, of the clients (1, 2), and by a model's review of the documents (3).

1. A node joined each data center, carts were deleted, and the three left, all between two pages. 51 of 100 deletes never came, with no 410.
2. One owner missed an add and its `DEL`. The other two were then exchanged or wiped. 20 of 20 deletes never came, with no 410.
3. A reader that was behind while one node left each data center got 410. At 15 leaves an hour that is any reader that pauses for long.

**Cause.** A leaver's list went with it, and a cursor knew only of members that it had asked. A deleted row has no name, so an owner that gets it by repair cannot list it, and yet its list passed for complete.

**Fix.**

- A leaver passes its list to another member, and does not leave until that has it on disk. The heir files each change under its first time, so it is erased no later than before.
- A cursor counts each data center's departures, so it notices those of members that it never knew. They count as lost lists only if no heir is sure to have them.
- An owner lists that it could not list a change. Such lists stand for a partition only if they are a majority of its owners'.

**Rejected.** Recording which partitions a leaver owned: with 15 leaves in each data center of 200, about one cursor in twelve that is three hours old would still end (reasoned).
Counting an unlisted change as a gap: every node that receives a partition has some.

**Cost.** While there is a reader, a leave takes a round trip and a sync longer for each 64 KiB of list, and readers get the leaver's changes a second time. A leaver that cannot read its list must be removed.
The heir's list counts towards its 2 GiB, but what it files apart is bounded only by the leavers' lists and the three hours. All of it needs `V12`.

## A delete that one owner saved

It was missed with no 410 if that owner's list was lost, and the other two had never held the cart. They were a majority, so their lists stood for the partition.
Now no incomplete list does, and the lost one may be a stand-in's. The other cure, to keep deleted names for repair to send, needs an index of them on disk.

Dropping the rule of the majority was not enough. A cursor forgot which lists were incomplete whenever it caught up with at most one member away, and that one may be the owner whose disk is lost.
To forget only when nobody is away would, at 600 nodes, never forget, and every lost disk would then give 410. So a cursor keeps its doubts only about the partitions that have an owner away, or no complete list.

**Cost.** A reader gets 410 for one lost disk, if both other owners of some partition could not list a change since it last caught up.
While a member is away and there are doubts, each page looks through the partitions once.

**Tests.** `a_cursor_outlasts_leaves_in_every_data_center_and_gets_what_only_the_leavers_listed` and `an_owner_that_missed_a_checkout_does_not_stand_for_the_lost_lists_that_had_it`. Both fail on the earlier build.
So do `a_reader_gets_410_if_the_only_owner_that_listed_a_delete_comes_back_without_its_disk` and `a_reader_is_told_if_the_only_list_that_had_a_delete_is_lost`.
