---
topic: The network
summary: "a log of changed keys replaced handoff, and the walks of trees after a restart."
---

# Nodes pull what they missed, by a log

*2027-01-08. Status: current, but their state is now kept [by the group](pulls-by-the-group.md).*

**Decision.** Each batch logs the keys that it changed. A peer pulls that log from a cursor, which it stores with the rows. Hints and a previous owner's rows are
pulled in the same way, and handoff is gone. Merkle trees remain for a node with no cursor, and as the net under the log.

## The problem

Every catching up walked trees whose leaves hold 4,770 rows at the target's size. With 10 million keys, a node that was killed for 10 s had not voted after 137 s. Under load two trees always
differ, so each round of repair read whole leaves to find the writes in flight. A handoff cost some twenty messages for each partition. And no owner could tell when a write
was on every owner's disk, which is what ends a holder's episode.

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| The log's shape | One entry for each 64 changes of a batch, at 22 bytes a change. That is 220 KB a second at the target, and a cold disk reads it in sequence | One for each partition and batch. With 82 partitions and small batches, that is nearly one more edit for each row |
| What a change holds | The row's digest too, so the source lists it without reading the row | The key alone: a random read for each key, at a node that is serving |
| Who begins | The source sends a notice, if it has news. An idle cluster sends nothing | Polling. An owner cannot know who has hints, so those need a notice anyway |
| Who releases | Each keeper, for itself. The source counts | One voter, for all. It needs a further round between the owners, and knows nothing of stand-ins |
| When the log is trimmed | Every 20 s, up to what all have pulled. Otherwise at 32 bytes for each row, from 32 MiB to 4 GiB | Always keeping hours. A deleted cart then left 270 bytes that name its hash, where we promise 40. The price is that an old disk walks the trees |
| A large row | Noted beside the cursor, and fetched alone on a track of its own | In its place in the log, where it holds up every later key |

## What failed

- **Comparing a listed digest only with the present row.** A busy row has always moved on, so an add to a large cart cost 8,564 bytes. The store now remembers its last 28,000 digests or more.
  That also tells which hints are older than a release. A key that several homes write at once is still fetched, up to once a second.
- **The channel's probes.** It probed a peer every 50 ms while any track had work. Eight pulls then filled a link of 2 KB/s for good. A peer that owes only background work
  now gets probes only on that stream, no faster than the stream answers.

## Not done

- A listed key takes 20 bytes. At 10,000 changes a second that is up to 200 KB a second to each other owner, of a share of 281 KB under the default cap at 600 nodes. Counted `Store`s, or a cap that is lent, must make room.
- A hint is fetched by each owner whose digest differs, though the owner may have all of it. With the listing, that takes a rejoin from 4.1 to 6.3 times the size of what differs.
- A removed node lists all of its rows, since nobody syncs trees with it.

Syncs have since moved to the channel, and [that entry](growing-trees.md) has measurements at size.

## Tests that changed

| Test | Change |
|---|---|
| `a_read_mends_an_owner_that_lacks_some_of_a_large_cart`, `a_copy_that_gets_half_the_writes_asks_for_the_whole_row`, `a_burst_of_large_puts_is_sent_once_and_degrades_nothing`, `a_wiped_owner_does_not_vouch_for_having_met_no_twin` and its sequel | They hold pulls back too, or the write would not stay missing |
| The four `owners_are_not_settled_until_*` | The same. The hold ends only if the cluster has not called itself settled |
| `a_deleted_or_expired_cart_leaves_at_most_forty_bytes_and_no_name`, `a_busy_line_of_a_large_cart_costs_*` | They wait 60 s for the log to be trimmed |
| `a_replica_that_is_behind_is_walked_by_one_peer_at_a_time` | No walk at all now passes |
| `a_start_is_announced_for_good_across_a_link_that_gossip_fills` | It counts untold members, and not all the channel's bytes |
| `a_node_that_is_cut_off_comes_to_refuse_writes_*`, `reads_keep_away_from_an_owner_that_is_working_through_a_queue`, `an_owner_waits_until_it_has_what_only_*` | Their set-ups already failed on 1, 2 and 5 of 16 seeds, and are now certain |
| `read_across_a_handoff` | The handoff begins 100 ms sooner |
| `becoming_an_owner_cancels_a_handoff`, `two_groups_that_each_take_*`, the exhaustive search | They hold notices and releases |
| `merkle_repair_alone_mends_*`, `a_reply_that_is_really_lost_*`, `a_stalled_peer_keeps_no_partition_*` | They wait until the home has no copy left to send |
| `a_data_center_that_is_cut_off_is_sent_only_the_usual_gossip` | It allows two probes a second from each node, and still no background work |
| `repair_returns_once_the_owners_agree` | A pull may mend the rows before the command, so it counts them at the node |

The planted bug `a-position-is-taken-for-a-key` is gone, since pulls name whole hashes. So is one assertion on `Digest::of_keys`, with that function.
`a-stalled-handoff-keeps-its-turn` and `a-stand-in-shares-before-its-row-is-synced` went with their mechanisms. `release-more-than-was-sent` is now `a-release-covers-later-hints`.
`a-large-row-in-arrears-keeps-its-turn` is now planted in pulls, and no story shows the same rule in a walk of trees.
