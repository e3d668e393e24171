# Saving a write in time, on any W nodes

2027-01-08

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

## What is left

- A thin link or a starved member can be kept full by the probes that its lateness causes. Sweeping no peer whose round trip is over 400 ms, and probing it half as often, took a starved entry's write only from 6.8 s to 6.6,
  and was dropped: half of what that node receives comes by stream, once its queue is longer than the wait before a knock. In the search it left 7 of 2,000 runs failing or too slow, against 6.
- A clock that jumps during the wait stops the node's own for up to 300 ms.
- A retry that meets its twin goes round again, for which continental links leave no time after a silence.
