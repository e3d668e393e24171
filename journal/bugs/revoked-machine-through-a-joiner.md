---
topic: Security
summary: "a node asks what is revoked before it believes callers, and before it takes one peer's word for a removal."
---

# A revoked machine stopped the cluster through a joiner

*2027-01-05. Status: fixed for nodes that join, restart, wake or are cut off. [Open](../../docs/known-issues.md#a-removed-machine-can-get-in-through-a-node-that-missed-its-removal) for rows, and for a made-up successor. Leaves and removals are now [signed](../signed-orders.md).*

## How it showed

A stolen machine was removed, and every member heard of it. The thief told his node to remove them all, and had it call a node that was joining. The joiner
passed the removals on, and every member exited.

## Cause

A node believed any peer that its transport let in, and the transport knows only the revocations in the node's own list. After a start that list may be old or empty.
Records are not signed, and none can be taken back. A thief could also stop such a node directly, by refusing its credential.

## Fix

After a start, a long pause or 5 s in which it heard nobody, a node is not *informed*. It makes links and serves as before, but of a peer's records it takes only the peer's own, and those that name its own predecessor. Neither
can undo a removal. Other processes that it is told of, it pings, so that they can speak for themselves.

Meanwhile it asks witnesses of its own choosing what is revoked: its seeds, and the members on its disk. A seed's answer must repeat a random challenge. When witnesses accuse each other, the
majority decides. The node is informed when a credible seed is, or when most of the seeds or most of the members have answered, which lets a whole cluster start cold.
[`gossip/inquest.rs`](../../crates/protocol/src/gossip/inquest.rs) has the rules.

Until then it believes a refusal of its own credential only from two seeds, from most members, or from one seed after 15 s.

A member that is cut off together with the thief cannot know that it has missed anything. So every node that has a member list also holds a **hearing** for each leave, removal, replacement or join that a peer reports
of a third member ([`gossip/hearing.rs`](../../crates/protocol/src/gossip/hearing.rs)). It asks the same witnesses, and accepts the news once half of the seeds or of the members have answered and the peer is
not revoked. Or it accepts it when a second peer says the same. Nobody repeats what it only holds, so one thief is never two. A joiner's own word needs no hearing, since it takes that name's credential.

## Tests

`a_thief_removes_nobody_through_a_joiner`, `a_thief_removes_nobody_through_a_member_that_was_down_or_wiped`, `a_thief_removes_nobody_through_a_member_that_was_paused` and
`a_thief_at_the_address_of_a_seed_is_outvoted`, with three planted bugs. On real processes, `a_removed_machine_cannot_stop_a_member_that_was_down`.
The hearing has `a_thief_removes_nobody_through_a_member_that_ran_on_while_it_was_cut_off`, `a_thief_removes_nobody_through_members_that_were_cut_off_with_it`,
`a_thief_who_is_the_only_seed_in_reach_is_not_believed`, `a_thief_adds_nobody_through_a_member_that_is_cut_off_with_it` and `survivors_that_are_a_minority_follow_an_order_that_is_given_to_two_of_them`.
What must not be lost is in `a_node_that_restarts_while_its_seeds_are_down_saves_writes_at_once` and `a_cluster_starts_cold_with_most_of_its_seeds_or_most_of_its_members`.
[The known defects](../../docs/known-issues.md#a-removed-machine-can-get-in-through-a-node-that-missed-its-removal) name the tests that are expected to fail.

## Cost

- A join, a leave, a removal, or the news of a member's new disk or address takes one more round trip at each hop, and each node asks its seeds once. If most seeds are down, the first nodes to hear must ask half of the members, four at a time.
- Among a minority of both seeds and members, an order spreads only if it is given to two nodes. That includes the removal of a thief. The simulator's operator repeats an order that has not spread, so its search does not show this cost.
- Two more kinds of message, and a round trip before a joiner gets the member list. It waits 0.3 s more if most of its seeds are silent.
- A node on an empty disk whose seeds are all down takes writes once a member calls, but does not vote until a seed is back.
- A node that restarts among a minority of both seeds and members learns of removals only from a seed, and 10 s late.
- A removed node that restarts where it reaches no seed and few members runs on as if it were cut off, and says in its log that it is refused.

## Attempts that failed

- **Believing nobody but seeds.** A wiped node then refused writes while its seeds were down, and a replaced node that knew no live address never found out. Hence the harmless records and the pings.

Two more were thought through and not built.

- **Doubting again whenever most members are out of reach** would cover a member that is cut off. But the survivors of two lost data centers hear exactly what that member hears, so they
  would ignore the operator's removals unless those came from a seed.
- **Signing orders** with a key that no node has would cover every case. It needs the admission key for each removal, and other records signed as well.

## Independent attack

- **The first attack worked once more**, in one of 28 runs on real processes, on a busy machine. Its logs were not kept. By reading we found one way: a node became informed on
  one message, and the transport heard of the revocation only at the end of that turn, so the thief's messages of the same turn were believed. The driver now drops those:
  `a_revocation_counts_before_the_transport_has_been_told`. Stopping and starting the joiner did not bring the failure back, so it is not proved that this was the cause.
- **A member that was cut off** now doubts its first caller after 5 s of silence, as it does after a pause: `a_thief_removes_nobody_through_a_member_that_was_cut_off_from_everybody`.
  Survivors who hear each other are not affected. A lone survivor pays what a node that restarts pays. A shorter cut, or one with company, is left to the hearing.
- **An inquest could go on for ever.** In seed 18035, streams kept a thin link full, every question was dropped, and the nodes that doubted kept the streams busy by comparing
  member lists. After 15 s, half of the questions to members now go on a stream: `a_node_whose_questions_are_dropped_as_datagrams_asks_on_streams`. Asking more rarely did not help.
- **Writes need no seed.** Any two nodes save them after a cold start or a pause, even if one has an empty disk: `any_two_nodes_that_start_cold_with_no_seed_save_writes` and
  `nodes_that_wake_with_no_seed_in_reach_save_writes`. But the node on the empty disk stays out until a seed is back. That is now a known issue with a test.
- **The hearing could be walked around.** A process exits when it hears of a successor, and such a record was taken on one peer's word. It now waits for a hearing too, unless it is about the
  peer or the node itself: `a_thief_replaces_nobody_through_a_member_that_was_cut_off_with_it`, with a planted bug.
- **A replaced process could wait for ever to agree with the members.** It alone knew the record of another replaced process, which counted as a removal, and its word is never held. Such a record
  now needs no hearing. Seed 332 of the search never settled without that, once replacements had a hearing.
- **An order to two survivors left their lists different for good**, and `cartwheel remove` waits until they agree. Each node numbers a removal by its own clock, so the later number never had a second voice. The
  simulator's orders all had the same number. A node that has taken an order, or two peers' word for it, now takes a later number from anybody: `a_minority_comes_to_agree_although_its_two_orders_have_different_numbers`.
  It forgets that at a restart, after which the order may have to be given again.
- **An order to one node of a minority** is on that node's disk, and spreads after the heal. Meanwhile `cartwheel remove` and `leave` go on waiting, and now say why.
  For a name that is not on the ring, `remove` said "revoked" at once, while the node's neighbours still let the machine in. It now waits too: `a_revocation_is_not_reported_as_done_while_a_node_in_reach_ignores_it`.
  The admin API and `--no-wait` still say only that one node has accepted the order.

### What is left, and why

- **A made-up successor.** A process that has been replaced must stop at once, and whoever tells it so may be the only peer that it reaches.
- **Rows.** To a node that has not heard of the removal, the thief looks just like the one honest survivor, with whom it must save writes (`any_two_nodes_that_start_cold_with_no_seed_save_writes`).
  Even signed orders would not change that. Only credentials that expire would put an end to it.
- **An empty disk whose only seed in reach is the thief** has no list of other witnesses. To refuse a lone seed would keep every joiner out while most seeds are down.
- **An empty disk whose seeds are all down** could believe three callers that agree. But then three stolen machines could remove every member through it, where now they cannot. We kept it out.
- **Two thieves** look just like two survivors to whom an operator has given an order. Only orders that are signed with a key that no node has would tell them apart, and they were not built.

### Three callers as witnesses for an empty disk (2027-01-09)

Now that removals are signed, we built it: a node with no member list asked its callers, and was informed by most of at least three. It then got back in with every seed down.
But a successor's record has no signature, so three removed machines made it list an impostor in a member's place. To an empty disk they look just like three members, and so would any number. We left it out.
`three_thieves_replace_nobody_through_an_empty_disk_that_reaches_no_seed` fails with that change. A cure needs signed successors, or witnesses that are named off the disk, which is what seeds are.

### A hearing for a node's own successor (2027-01-09)

We tried holding a record of the node's own successor for a hearing, like any other, by dropping `record.id() != local.me` from `Gossip::screen`. `a_thief_does_not_stop_a_member_that_is_cut_off_with_it` then
got the right answer, and 84 other stories of names and removals were unchanged. No random search was run.

It was not kept. By reading, a process that really has been superseded, and is in a minority without its successor, could finish no hearing. Its peers would refuse it until the heal, where now it wins its name back and saves writes.
That would trade a thief's delay for refusals in an ordinary cut. Signed records would cost neither.

Nor can a node drop the rows that it took from a machine before it heard of the removal. A machine that is removed during a cut goes on confirming honest writes, which the member cannot tell from a thief's.

### The tests that the fix changed

Each old form was run under 30 seeds, on the code before the fix and after it. Each new form that has a planted bug catches it.

| Test | The old form failed, before and after | Verdict |
|---|---|---|
| `an_owner_shows_no_expiry_that_is_not_on_its_disk` | 14 and 22 times | The test was wrong. It needs every fsync to outlast its reads, and drew them from 0.4 to 3 s. The checks are the same. |
| `a_replaced_node_makes_no_quorum_for_a_coordinator_that_has_not_heard` | 2 and 9 times | The test was wrong. Its set-up slept 5 s for a successor that needs 4.98 to 5.08 s. The fix's round trip adds about 10 ms, which is a recorded cost. It now waits for the event, and the checks are the same. |
| `a_write_whose_grantor_is_lost_just_after_it_has_acknowledged_is_read_at_the_holder` | It missed its bug 2 and 4 times | Stricter. It no longer depends on timing, or on no repair coming first. |
| `a_challenger_that_asks_a_dead_holder_hears_of_a_later_one_that_is_running` | Never | Stricter. The old form had come to miss its planted bug. |
| `a_witness_that_was_unreachable_at_the_snapshot_is_waited_for` | Never | Stricter. The old form caught its planted bug under 5 seeds of 10, and not under its own. |
| `a_node_that_confirms_twice_counts_once` | Never | Stricter. It is the old test and seven more seeds. |
| `tie_with_a_replacement` | Never | The change was not needed, and is undone. |

`three_hundred_founders_have_their_numbers_in_seconds_for_a_few_copies_of_the_list` had its limit lowered, from 8 copies to 6.
