---
topic: Reads and writes
summary: "when unused dots may be buried, and how a hot cart comes to leave few of them."
---

# A home buries only witnessed dots, and leaves few unused

*2027-01-08. Status: current. It replaces the reuse of returned dots and the window of grants in [hot carts](hot-carts.md).*

**Decision.** Unused dots go to no other write. They are declared dead only if a witness has acknowledged them, their write is saved under other dots, and it has no
idempotency key. Each one still splits a run, so homes and entries take care to leave few. The writes to one cart that reach a home in one turn are numbered together, and saved as one delta.

## The problem

The first homes buried every dot that a saved write had been given and not used. The model allows that, since there only an *offered* dot is buried, and there are no twins.

- **A saved write was lost.** A reverted home numbered a tv with the dot that its lost past had given a mug. The witness had restarted, so the tv got other dots, and the mug's
  was buried. `a_witness_that_has_restarted_confirms_no_step_of_its_old_chains` showed it.
- **So was a keyed one**, found by reading. A reverted entry saves it under other dots than its past did. The two are twins, and twins die together.
  `a_keyed_write_that_is_saved_in_both_histories_of_its_entry_counts_once` loses it with the rule taken out.
- **An edit that had to start over buried its dots before it was saved**, which the model forbids. They now stay a gap.
- **The size limit ignored offers under 1 KiB.** The window of 64 grants had kept their sum small, and was gone. Every open offer now counts.
- **Hot carts grew**, as the table shows.

## Keeping a hot cart small

One simulated run each, of the stories in `hot_carts.rs`. The limits are 1,024 bytes for the first, and 9 actors. Each row adds to the one above, and changes in one row were not measured apart.

| Change | Owners limp | Links slow by 1.2 s | Processors starved |
|---|--:|--:|--:|
| As first written | 1,897 bytes | 46 actors | 1,111 actors |
| One step at a time; an entry withdraws its request as it leaves; a node is left only for one that outdoes it; an actor of its own only for `w=1` | within | 11 | 198 |
| Homes widen with a write's age, for the 2 s bound | 1,268 | 67 | 157 |
| No owner is passed over unless W nodes are steadily prompt | 1,177 | within | within |
| A home that wakes waits four round trips for withdrawals | within | within | within |

Nine real nodes on four shared cores then showed a context of 2.9 KB at 5,000 writes a second, and 7.3 KB at 20,000. A *busy* home, unlike a paused one, has made its offer before the withdrawal comes.
So a write to a key whose lanes are far along now gives the home that it has asked 700 ms. Later writes go elsewhere at once, which costs no dot.
The largest context was then 0.9 KB at 5,000, 1.8 KB at 20,000 and 2.5 KB at 50,000, with nothing failed and each owner on half a core. Those are single runs of 10 s on a crowded machine, with other changes between them, and say nothing of latency.

**It is still not bounded when nodes starve.** Thirty real nodes on those cores, with the owners paused 0.8 s in each second and then a cut, ended at 53 and 65 KB in two runs. Nine nodes ended at 1.9 KB. The run of 65 KB had 534 burials and
141 series. A wasted offer to a batch splits all twenty lanes, so we reckon about 100 bytes for each, and that the burials are most of it. A write must leave a slow home within 2 s, so patience cannot end this.
Giving declined dots to the next add of the same units would, but without a step at the entry that gives one dot to two writes after a revert.

Later, the same thirty nodes ran that fault once for each row, on four cores of a busy machine. Each row adds to the one above.

| Change | Context at the end | Actors | Gaps |
|---|--:|--:|--:|
| None | 8,187 bytes | 33 | 156 |
| A hot key's writes do not age while its owners work; no write is abandoned while it has loose dots, or is to a busy key | 4,607 | 17 | 0 |
| They ask no second home while every owner limps | 2,597 | 9 | 0 |

The last rule alone takes its story from 1,781 bytes to 259. Nine nodes then took 45,000 to 50,000 writes a second with a context of at most 1.4 KB, and three overloads left 2.3 KB.
What remains comes from leaving a late witness, and from cuts. It still grows with each such fault. 120 nodes could not carry the load on those cores.

Rejected for keyed dots, by reasoning: a step at the entry before it takes an offer, as before (a round trip for every keyed write); and new dots at each failover (an alias costs more than a gap).

## A pause costs one round trip again

A long pause used to end every session, because a witness that may have been reverted must vouch for no old series. Check, handshake, roll and read then took 71 to 84 ms, against a promise of 60.
Now sessions go on, and each packet carries a random *doubt*, which ends the series that its sender witnessed. The channel runs during the check, so the roll shares its round trip: 43 ms.
The roll is called only after a pause long enough to make the node silent.

## The defence that went

A home merges a write before any other node has answered it, as turns need. So [storing the own copy last](own-copy-last.md) is gone. It mattered only when a home was reverted together with its
witness, while the other owners remembered. They still refuse the write, but it is on the home's disk, and is sorted out as a collision if it can be. A set whose new dot was dead elsewhere could not be, and only removed its line.

So a home that finds itself reverted now puts each cart back as it was before the writes that no other node has confirmed, if nothing else has changed it. That is no worse than an old disk, and it catches up as one does.
Moving the set to new dots was rejected: one that was under way in the snapshot, saved and then removed, would come back.

**Taking writes back was removed again** (`7ec4646b` has it). A write that is unconfirmed in the snapshot may have been saved in the lost past, and two of 400 seeds with reverts deleted a copy of one.

## The issuer's model

It tries every order of four requests and two mishaps on the real issuer. With three mishaps it passed once, in 3,034,470 states, which took two minutes.

## Wrong guesses

- That overload added the actors. Nearly all came in the 50 ms after it *ended*, when every waiting write was out of patience and some node was prompt again.
- That a paused home would read a request and its withdrawal together. A late peer is sent lost frames again only once it has answered.
- That convoys could shrink once homes batch. On busy real nodes the entries still did two thirds or more of the batching, and reads have no other. They stay.

## Tests that were changed

Those held to another figure, or deleted:

| Story | Change, and why |
|---|---|
| `owners_refuse_the_dots_of_a_node_that_is_reverted_together_with_its_witness` | No collision *before* the heal, where it was none ever: the home's own copy has the write. It now also demands the refusal |
| `a_reverted_node_with_nobody_in_reach_saves_a_write_and_ends_none` | 1.8 s, not 0.5: a short write waits until the members are silent |
| `a_late_witness_to_a_revert_undoes_no_write_that_is_under_way` | Saved as degraded: one of its three nodes has just stopped voting |
| `a_member_that_shares_no_partition_and_dies_during_a_long_pause_delays_only_the_sleepers_first_reads` | The sleeper's first read gets 1.8 s, not 0.7: the member may be a holder. Others keep 0.7 |
| `a_member_that_dies_during_a_long_pause_delays_no_write`, `a_reverted_node_that_waits_for_a_slow_witness_gives_no_vote_and_saves_writes` | An add that asks for its quantity gets 2 s, for that reason. Other writes keep 0.7 |
| `an_issuer_grants_a_window_of_dots_and_holds_back_further_requests` | There is no window. `a_home_that_is_not_heard_numbers_one_write_and_holds_back_the_rest` replaces it |
| `a_return_that_arrives_twice_is_honoured_once`, `a_cancellation_that_is_lost_is_repeated_until_its_dots_are_back` | Dots are buried, not returned. `dots_that_are_declined_*` replace them |
| `peers_take_nothing_from_a_node_that_they_know_to_be_replaced` | Writes at `w=1`, or it would get no dots. It also counts fenced messages, since the channel's handshake now stops the write too |

Planted bugs that went with their rules: `a-cancellation-is-sent-once`, `a-cancellation-waits-for-no-step`, `another-nodes-dots-are-used-with-no-step`, `no-grant-window`, `the-own-copy-is-stored-at-once` and
`a-late-message-releases-the-own-copy`. `a-repeated-number-is-accepted` went because its rule now guards only mending, and no story tells it from the channel's.
`a-home-waits-for-a-late-witness` replaces `a-hot-write-waits-for-a-witness-behind-a-queue`. `every-record-is-safe`, `an-echo-may-go-back`, `a-fallback-forgets-its-dots` and `the-last-resort-waits-for-its-disk` have other stories.
Five bugs of reverts now also take out the channel's or the roll's second defence.
