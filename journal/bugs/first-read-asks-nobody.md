---
topic: Hangs, crashes and refusals
summary: "it now asks the owners while a late member's word is awaited."
---

# A first read asked nobody until every possible holder had spoken

*2027-01-10. Status: fixed.*

Black-box testing of clusters of over 25 members found it.

## How it showed

As a cut began, Redis edits on the cut-off side of 30 nodes took 3.3 s, where 24 nodes took 1.7. That is past the 3 s after which go-redis resends. And a removal's hurried look ended with no copy if a stand-in had just died.

## Cause

`Poll::ask` returned at once while it awaited the word of members that may hold its partition. So it raised no alarm. The read waited for one silence, and the write's holders then waited for another.

## Fix

A hurried read asks the owners at once, and any other does when an awaited member is late. Their copies can make a degraded answer. They make no quorum: the owners are asked again when the word has come, since a holding may have ended meanwhile.

That left an add, which reads its line only once it is saved: a pipelined `HINCRBY` and `HSET` still took 3.3 s in four cases of six. So a first add now calls those members as it begins.

## Cost

Such a read asks twice. One whose word comes promptly, or on a full link, still asks once.

## Tests

`a_write_that_follows_a_first_read_as_a_cut_begins_waits_for_no_second_silence`, `a_first_add_as_a_cut_begins_is_told_its_quantity_after_one_silence`, `a_hurried_first_read_gets_the_owners_copies_although_a_stand_in_has_died` and `a_first_read_counts_no_vote_from_before_its_holders_were_known`.
