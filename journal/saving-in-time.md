---
topic: The network
summary: "all waits for silence begin at 100 ms, and homes widen with age."
---

# Saving a write in time, on any W nodes

*2027-01-08. Status: current.*

## The problem

A short write is saved only when its holders have told every member, or found it silent. Silence takes 1.6 s and two round trips, which on continental links leaves 240 ms of the 2 s.
The answer needs 80 of those to get back. So each node that may become a holder must have probed every member by the write's age of 160 ms.
The first version of the data path began that only when owners stopped answering, or at 800 ms. 28 of 200 random seeds failed, all for a late write.

## What was tried

| Step | Seeds that failed |
|---|---|
| An alarm at 100 ms, homes that widen with age, and the checker's first rule | 41 of 600, and 35 of those had a slow member |
| Copies on nodes that heard the alarm, and a first form of the second rule | 15 of 2,000 |
| A write's age kept at a new home, a held echo, lone numbering, and slow links timed again | 1 of 2,000 |
| The same, merged with turns and the log, on fresh seeds | 12 of 5,500 |

The changes within a step were measured only together.

- **Homes widen with age:** owners, stand-ins at 700 ms, any member at 1,000, and the entry at 1,200. The promises are about the entry's reach, so it must be the last resort.
  It must not be an early one: in a cut every entry would become a holder of every partition. So a home says when it lacks W prompt nodes, and only then does an entry that has them take over.
- **A node that came back after the alarm does not count** among the W, or as a home. Its own wait for silence began too late.
- **A steady slow link looked prompt,** since lateness is judged beyond the round trip. Over 400 ms is now late. Nothing then used the link, so it stayed late for good, until such peers were timed again twice a second.
- **Age was a time, which a node that had just started could not put before its own zero.** It is now a duration.
- **An echo that a peer had held since before a one-way cut began its silence again.** It now counts from when the peer had the packet.
- **Ending all sessions after a jump of the clock began every silence again.** Paths now outlive that.
- **Values of 1 to 64 KiB have a track of their own,** with a spare stream for when TCP stalls. A small frame that datagrams lose four times tries a stream.
- **Looking over stalled requests rests in proportion to their number.** A cut stalls thousands, and each answered probe had them all looked at.

## Not chosen

- **Heartbeats between all members** find only those that died seconds ago. A fault at the write's own start needs the alarm anyway.
- **Taking another node's word for a silence.** The member may be in reach of this one.
- **Passing over a slow member after 1.6 s.** Its strict reads would miss the write.
- **One round trip in a silence, not two.** That would free up to 80 ms, and several of the failures that are left miss by less. It was not tried, since the design fixes that figure.

## Changes to the checker

Both are in `testing/sim/src/cluster/announcing.rs`, and apply only if a short `Store` of the write's key was seen while it was under way, or to the entry of a write to one node.

1. The 2 s count afresh from each moment in them at which a member that was in reach of such a node goes down, pauses or is cut off from it. W nodes must be healthy throughout.
2. If such a node was seen to wait for a member whose link or processor was slow, the write may also take that wait, up to four of their true round trips. A link that has carried nothing since it was slow counts as slow.
   The first form had no such cap, and would have hidden the congestion below.

## Stories that changed what they assert

- `issuers_that_answer_all_else_are_passed_over_in_time`: 1.5 s, not 0.8. The entry numbers a write at 1.2 s.
- `a_coordinator_whose_reads_hang_goes_on_with_the_other_owners`: 78 ms, not 60. A far home now saves the write too.
- `an_owner_whose_reads_hang_tells_coordinators_not_to_wait_for_it`: 65 ms, not 40, likewise.
- `reads_ask_no_disk_twice_when_all_are_slow` replaces a bound of two hedges a read by one of three questions.
- `owners_that_are_late_are_sent_no_write_twice` replaces a share of resends by none.
- `so_are_writes_that_still_wait_for_their_dots_once_the_node_is_full`: such a write is kept while there is room, since its dots would stay a gap.
- `a_malformed_delta_is_not_sent_again_and_is_not_taken_for_a_slow_disk` no longer reads two counters that are gone.
- `large_writes_leave_room_in_a_slow_disks_buffer_and_are_not_refused_when_it_is_full` counts parked requests, since none is declined.
- Two expected failures, `a_starved_node_saves_writes_in_time_after_a_jump_of_its_clock` and `a_retry_that_must_be_stored_again_is_saved_in_time_although_datagrams_are_lost`, now show under only some seeds, so each tries several.
- The search must reach `short_writes`, `homes_left` and `searches`, in place of `confirmations`.

Nine planted bugs went with the budget, resends, probes of disks and send windows: `no-resend-is-refunded`, `an-empty-account-lends-nothing`, `old-acknowledgements-count`, `a-probe-overtakes-a-keyed-delta`,
`probes-are-answered-before-writes`, `silent-peers-are-tried-only-by-datagram`, `a-hot-key-takes-any-fallback`, `count-a-node-twice` and `no-send-window`.

## A starved member's queue

A member that takes 16 ms an event handles about 30 packets a second, and more than that came, much of it answers to its own probes and alarms. Its queue overflowed, and announcements were dropped again and again.
So a peer whose last answer took over 400 ms now gets one probe or alarm from the data path in a round trip, and the channel's probes slow down too, to no fewer than six before a silence. These were measured only together.

| | Before | After |
|---|---|---|
| Datagrams that such a member drops, mean of 12 runs | 1,735 | 675 |
| A degraded write beside it, mean and worst | 9.0 s, 21.6 s | 5.5 s, 11.2 s |
| Seeds 379, 1784 and 4500000000162 | writes of 24 to 42 s | pass |
| Seed 1402 | a write refused | passes |
| Seeds of 0..2000 that fail | 5 | 5, all for a late write only |

The worst cases are shorter, but late writes are no rarer. The change gives those seeds other runs, so their passing proves less than the first two rows.

## Seeds that are expected to be late

Of 2,000 fresh seeds from 700,000, **6 had a late write** and none broke another promise. That is an open bug.
`testing/sim/tests/late-seeds.txt` names those among CI's seeds, and `scripts/late-seeds` writes it again.
The rule for lateness is unchanged. A search now notes a late write and runs on, so all else about that seed is checked. A listed seed that passes fails the test.

## A full link hides a write

In seed 1000000000006, 60 nodes share 42 kB/s toward 57 others, with a queue of 28 ms, and all but a few packets are dropped. Next to nothing that the holders send reaches one member for over 1.6 s, so they pass it over.
Its strict read is answered by voters on its own side, and lacks the write. The nodes see a one-way cut, and the checker a link that is only slow. The seed fails with and without the slower probes. It is not mended, and the list cannot excuse it.

Since format 6 that seed never settles, so its reads are no longer checked. [Its link is thinner than its nodes' upkeep](slow-or-cut.md#a-link-that-stays-full).

## What is left

- A starved member's queue still overflows, and a thin link can stay full: seed 1085 has a write of 15 s, with a data center behind 19 kB/s.
  Earlier, sweeping no peer whose round trip is over 400 ms, and probing it half as often, took a starved entry's write only from 6.8 s to 6.6,
  and was dropped: half of what that node receives comes by stream, once its queue is longer than the wait before a knock. In the search it left 7 of 2,000 runs failing or too slow, against 6.
- A clock that jumps during the wait stops the node's own for up to 300 ms.
- A retry that meets its twin goes round again, for which continental links leave no time after a silence.
