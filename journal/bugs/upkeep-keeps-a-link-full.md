---
topic: Hangs, crashes and refusals
summary: "hints were put off for ever, pings bred, and upkeep ignored the link."
---

# A large cluster did not settle across a link that stayed full

*2027-01-09. Status: fixed in part. It follows [slow or cut](../slow-or-cut.md#a-link-that-stays-full).*

## How it showed

Random simulation found seeds that never settled, all with over 25 members behind a link of 20 to 40 kB/s. On such a link expired carts also stayed on disk.
We made a small case, with ten of 30 nodes behind 8 kB/s, and counted what was sent, and which line sent each ping. All figures are from single simulated runs.

## Causes, and their fixes

1. **Hints were put off for ever.** To spread the pulls of a heal, a node of a large cluster waited 1 to 5 s after it last found a keeper down, and 5 s more if that was late. Behind a full link a keeper is down for a moment every few seconds.
   Now no notice waits for over 15 s in which its keeper is not away.
2. **Pings bred.** A node checked on members that a ping or a pong named as unreachable. If it could reach them, each pong named 16 more. Nodes that reach both sides of any cut did this, with no thin link:
   36 nodes sent 226 pings a second each. A node now has 16 such checks, and earns one more with each of its random pings.
3. **Upkeep ignored the link.** A node of a large cluster is now *strained* once four or more peers have kept relapsing, or answering only by a slow stream, for at least 15 s. It then sends an eighth of its pings and glances.
   Its peers that answer no datagram share one probe a second. Each that comes back earns two more, so a heal is still found within 2 s.
4. **A sweep needs pongs, which went only by datagram.** A member that is in a sweep's way, and answers only by stream, is now pinged by stream, and answers so.

| Thirty nodes settle after | Queue of 40 ms | Queue of 1 s |
|---|--:|--:|
| Early forms of the third fix alone | over 2,500 s | over 2,500 s |
| The first alone | 600 to 760 s | 230 to 290 s |
| The first and the third | 115 to 145 s | 180 to 230 s |

**Wrong guesses.** We took the load on the link for the whole cause, and built the third fix first. We then counted only relapses of the channel, and next only pongs after a loss. Neither is seen once streams have been timed, and every ping is dropped.

Strain at first also stopped a write's search for nodes. Independent testing by a model, of this fix, let a link flap and then cut pairs of nodes off. Their writes went unanswered for over 40 s. Requests now ignore strain, and that case saves all 136 adds. The table is from before this change.

## Tests

- `thirty_nodes_settle_across_a_thin_link_with_a_short_queue` and `thirty_nodes_settle_across_a_thin_link_with_a_long_queue`
- `nodes_that_reach_both_sides_of_a_cut_start_no_storm_of_pings`
- `nodes_ping_less_across_a_link_that_stays_full` and `nodes_that_have_slowed_their_upkeep_know_of_a_heal_within_two_seconds`
- `two_nodes_that_have_slowed_their_upkeep_find_each_other_for_a_write`. With the cut at the very moment that the link clears, it is an expected failure
- `a_cart_is_swept_although_streams_leave_no_room_for_datagrams`

## Cost

Strain lasts for up to a minute after its cause. Meanwhile a node is slower to call an idle member unreachable, and one repair of each pair may come eight intervals after the last.
If only a few of many silent peers come back, and they say nothing, finding them takes up to a second for each that is silent. That made reads miss degraded writes, and [is fixed](strain-hides-a-return.md).

## What is left

Seed 1000000000006, with 120 nodes and several thin links, did not settle after these fixes. It did after other changes, perhaps by luck, and since [the changes to long heals](../moves-at-a-heal.md) it again does not. Its moves do wait for a lull, and we have not shown whether that is the cause or has only redrawn the run: a try without the lull had not ended after 11 minutes. The node that is named at the end has two hints left, and 46 peers that answer no datagram.

The figures that follow are from its first failure. In its first 30 s its nodes give 30 MB to their streams, and what a stream has taken cannot be taken back.
Its silent pairs now fall from 7,800 to 130 within 290 s, where the simulator gives up, with 89 partitions still catching up. What fills its links by then is mostly the comparisons of catching up, about ten a second from each node,
and the member lists that each makes two nodes reconcile. Strain does not slow those yet. `a_large_cluster_has_given_right_answers_across_a_link_that_was_full` checks that seed's history, with its links mended at the end.

**The founding of 600 nodes still runs away**, before any node could be strained. We followed it for 8 s. In the eighth, writes left their homes 4,800 times and made 2,300 episodes, and reads asked 117,000 holders, though 37 writes were saved.
So late writes do not stay where they are for as long as the links are full, and every new holder fills them further. Nothing was tried against that, or against the hot cart's storm at that size.
