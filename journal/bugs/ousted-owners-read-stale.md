---
topic: Wrong answers
summary: "the small side of a cut flags its reads, and a node that wakes waits or catches up."
---

# Replaced, removed or reverted owners give stale reads that are not flagged

*2027-01-05. Status: fixed, but for two cases that cannot be, and a slow witness to some reverts.*

## How it showed

Two owners are replaced or removed while they run on together. Until they hear of that they are a quorum, for their own clients and for any member that
is cut off with them, and the other nodes' reads miss what they confirm. That goes on for a moment when they are back in reach. A machine that was put
back to a memory snapshot gives a stale `strict` read too, if its witness takes over 300 ms to answer or has restarted.

## Cause

Only a ping or a check on waking gets a replaced process told (`protocol/src/gossip/mod.rs`), and a read counts its vote meanwhile
(`coordinator/read/quorum.rs`). A node that wakes waits only 300 ms (`identity/gate.rs`), and what a witness has heard is only in its memory
(`identity/contacts.rs`).

## Fix

Any message from a replaced process now gets it told, at the address that the member list keeps for it.

No message can reach a side that is cut off, but that side can tell that it is small. A coordinator that finds an owner down, or whose random pings go unanswered, trusts a quorum only if
most of its *panel* has agreed with it, within 1.5 s, on who has been removed or replaced (`protocol/src/membership/panel.rs`). No successor votes sooner than that. Otherwise the read is degraded, and a
`strict` or Redis read fails. The panel is up to seven members of each data center, and each data center weighs the same.

Two owners that are most of their cluster see just what they would if the rest had died, and reads must go on then. A write does not wait for the panel, but is degraded if most of that is down.

After a pause, a node asks for echoes (`identity/gate.rs`). Its *fellows* are the other owners of its partitions, and have whatever it may have lost.

- If the pause was of 2 s or more, and all its fellows have answered but some other member has not within 2.5 s, it catches up as after a restart.
  A member that was unreachable before the pause counts only if somebody has heard it since, and the node then catches up at once.
- Otherwise its copies answer no read until every member that was in reach has answered, or for 8.8 s, which is as long as any round trip is waited for. After a shorter pause it waits only for its fellows.
- If one that answers has restarted during the pause, its word shows nothing, and the node catches up.

A node whose disk lists no other member does not vote while one of its seeds is silent. That seed may have joined since the disk was copied.

## What cannot be fixed

In each case a node gets the very same messages, at the same times, in two histories. So it gives the same answer in both.

- **Two replaced owners of three.** In one history the third node has died. In the other it is cut off, the operator has replaced the two, and the three have saved a removal. In the first, reads must go on, or one dead
  node would stop them. In the second, the new members must vote, or a cluster could never be mended after losing two machines. Then the same read is stale. Only the operator can tell dead from cut off.
- **A disk from when its node was alone, with no other seed.** In one history the only member restarts. In the other, nodes joined, saved a removal and are cut off, and the disk is rolled back. A cluster of one must
  serve after a restart, so the read is stale in the second.

## Why a dead owner is waited for

A wakes after some seconds. C answers, and has heard from neither A nor B meanwhile. B is silent. In one history A was paused and B has died. In the other C was cut off, A and B saved a removal,
A was put back, and B's messages now take 4 s. For those 4 s neither A nor C gets a message that differs, so there is no sign of life to go by. A `strict` read cannot be degraded. So if it is
answered within 3 s in the first history, it is stale in the second. Any limit fails in this way against a witness that is slower still, and we chose the 8.8 s after which every request gives a peer up.

## Tests

- `a_member_that_is_cut_off_with_two_replaced_owners_gives_no_stale_strict_read`, with the planted bug `a-minority-trusts-its-quorum`
- `a_member_that_is_cut_off_with_two_removed_owners_flags_its_reads_from_the_first_write_on`, with `unanswered-pings-raise-no-doubt`
- `two_replaced_owners_that_are_in_reach_hide_no_write`, with `only-a-ping-gets-a-replaced-process-told`
- `three_removed_owners_that_are_cut_off_together_give_no_stale_strict_read`, with `all-owners-need-no-backing`
- `two_removed_owners_on_a_small_side_flag_the_writes_that_they_confirm`, with `a-small-side-flags-no-write`
- `a_reverted_node_waits_for_a_witness_that_is_only_slow`, with `reads-wait-for-no-late-echo`
- `a_reverted_node_is_found_out_by_a_witness_that_has_restarted`, with `a-restarted-peer-vouches-for-a-pause`
- `a_reverted_node_waits_for_a_witness_that_takes_seconds`
- `a_reverted_node_catches_up_if_only_a_member_that_is_down_could_tell_it`, with `a-silent-member-is-taken-to-know-nothing`
- `a_node_that_is_put_back_by_a_second_waits_for_a_fellow_owner_that_is_slow_or_has_restarted`, with `reads-wait-for-nobody-after-a-short-pause`
- `a_disk_from_when_its_node_was_the_only_member_does_not_vote_alone`, with `a-lone-disk-waits-for-no-seed`

`a_member_that_dies_during_a_long_pause_delays_the_sleepers_reads_and_fails_none` asked for its answer within 3 s. For those 3 s the node sees just what it does with a witness that takes seconds, so the
test asked for a stale read there. It now allows 9 s, and asks for the same answer.

These are expected to fail:

- `a_reverted_node_waits_for_a_slow_witness_that_was_unreachable_at_the_snapshot`, which is open
- `a_node_that_is_put_back_by_a_second_waits_for_a_slow_witness_that_shares_no_partition`, which is open too
- `two_replaced_owners_that_are_most_of_their_cluster_give_no_stale_strict_read`
- `a_node_knows_of_members_that_neither_its_disk_nor_its_seeds_name`

## Cost

- With half of the cluster or more out of reach, reads are degraded or fail even where the owners are up. Writes go on, and are degraded.
- In an outage, a node that serves reads sends up to 20 more pings every 750 ms, and its first read after a rest waits for them.
- Pings and pongs carry one more hash.
- If a fellow dies during a node's pause, that node's copies answer no read for 8.8 s. If one restarts, the node catches up as after its own restart. `Checked` has one more flag.
- If any other member dies during a pause of 2 s, the node has no vote for about 5 s, and the other owners answer. With over 32 members unreachable, each such pause costs as much as a restart.
- `Check` names those members, and `Checked` says whether one has been heard.
- A cluster's only member serves no reads after a restart while it has a seed that is down.

## Attempts that failed

We made a node catch up after every long pause that left *any* member silent, fellows too. No read was stale then. But a node cannot catch up without all its fellows, so with one owner down, a pause or a clock step
of 2 s on a second stopped their keys' reads until the first was back. A node that was cut off lost its degraded reads too. Five tests that ask for those reads failed, such as
`a_long_pause_costs_no_vote_while_another_owner_is_down`. That one also allows no more than a round trip for a fellow that was unreachable before the pause, which leaves the open case.

## Independent attack

- Three removed owners that were cut off together gave a stale `strict` read at `r=3`, since a quorum of all the owners needed no panel. Now it needs none only if they are most of the cluster.
- The flag on writes and the two rules for reverted nodes were added.
- Not tried: a cut so recent that no ping has gone unanswered yet, in a large cluster.
- A first version of the flag had writes ping the panel, which they do not wait for. With those pings, seeds 1183 (a write took 2.005 s) and 1626 (a process that had lost a contest for its name kept its own member list) failed. They pass without, and were not traced.

A second attack was on the rules for waking.

- **One dead or slow member anywhere cost every node its vote at each pause of 2 s.** A large cluster always has one, and a step of all the clocks would have stopped all its reads. A slow member is now waited
  for, and one that was already unreachable counts only if it has been heard since. The first two of these failed before:
  - `a_long_pause_costs_no_vote_while_a_member_that_shares_no_partition_is_down`
  - `a_long_pause_costs_only_a_round_trip_while_a_member_that_shares_no_partition_is_slow`
  - `a_node_catches_up_after_a_long_pause_if_a_member_that_is_down_has_been_back_meanwhile`, with `an-absentee-that-was-back-is-taken-to-know-nothing`
- The limit of 3 s that became 9 s was checked, and [did ask for a stale read](#why-a-dead-owner-is-waited-for). What the longer wait must not delay is now held to 700 ms, by
  `a_member_that_dies_during_a_long_pause_delays_no_write` and `a_member_that_shares_no_partition_and_dies_during_a_long_pause_delays_no_read`.
- No fault was found in the two arguments of what cannot be fixed.
- Random search found [an endless round of catching up](nodes-keep-doubting-each-other.md), whose cause is older than these rules.
