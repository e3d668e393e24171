---
topic: Hangs, crashes and refusals
summary: "whoever speaks on the channel is told and asked."
---

# A read missed a degraded write if one end had not heard of the other's join

*2027-01-09. Status: fixed.*

A model's review of the code found this, while trying to show [a suspected miss of a first read](../followers.md#a-first-read-missed-a-write).

## How it showed

In the simulator, a node joined 30 others, and all the gossip that would tell one or two of them was lost. The channel between them worked. A degraded write was then saved in a split.
A read lacked it, without saying `degraded`, if the joiner was its only holder in reach. With the name of a member that had left, the joiner also missed it as the reader.

With cuts alone, and no lost gossip, the news always came within the 2 s that the guarantee allows.

## Cause

A holder told only the members on its list. And a reader put aside the word of a holder that was not on its own.

The suspected cause was already gone, since a first read now [waits for all whom it calls](reads-pass-over-a-holder.md). Twelve stories in which one end had not heard of a leave all found the write.

## Fix

A node that speaks on the channel is *unlisted* if it has no record, or is a later process than one that is listed as gone. Until its record comes, holders tell it and reads ask it, like any member.

## The simulator was stricter than the link

It dropped all that a node sent to a name with no record. A real link answers at the address that the handshake gave. `Shape::answers_unlisted` does the same.

It is off by default. We turned it on for about a thousand stories, and three failed:

- `a_coordinator_on_an_old_ring_gets_only_degraded_answers` got the right cart, but not degraded.
- `a_data_center_that_is_cut_off_is_sent_only_the_usual_gossip` counted 1,706 probes against 960. That was not traced.
- `data_centers_come_and_go_while_nodes_die_and_links_are_cut` drew other faults. Its checker then held degraded reads beyond a cut to writes with `w=3`. It takes those to be on every owner, which is untrue once a data center has been added.

## Cost

If an unlisted node dies before its record comes, the next degraded write at each node that heard it waits up to 1.6 s for its silence. A node keeps 256 of them, and then forgets the silent ones.

## Tests

`a_holder_tells_a_reader_of_whose_join_it_has_not_heard`, `a_first_read_asks_a_holder_of_whose_join_it_has_not_heard`, `a_holder_tells_a_reader_of_whose_return_it_has_not_heard` and `a_first_read_asks_a_holder_of_whose_return_it_has_not_heard`.
