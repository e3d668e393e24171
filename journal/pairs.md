---
topic: The network
---

# Two owners promise each other, so that either can restart while the third is away

*2027-01-08. Status: current.*

**Decision.** While one of three owners is away, the other two count toward a write only together. Each that has then synced from the other is a *cover*: it has every write that was not degraded.
A restarted owner votes after one sync with a cover, and a cover answers alone meanwhile. [`pairs/`](../crates/protocol/src/pairs/mod.rs) has the rules.

## The problem

A node cannot tell that its disk is old, so it voted only after a sync with both other owners. With a data center cut off, one clean restart left 116 of 300 carts unreadable until the outage ended. The target has ten such events in each outage.

## Options

| Option | Verdict |
|---|---|
| Vote after a sync with any voter | Wrong. A write may be only on the lost disk and the absent owner |
| Trust a disk that was stopped cleanly | A cold copy looks the same, and a crash or an empty disk is no better off |
| **Promises** | Chosen. They cost nothing while all the owners vote |

## Where it departs from the model

| The model | Built | Why |
|---|---|---|
| Promises and votes are in every node's state | A promise is in each acknowledgement, and an inquiry tells who votes | The state goes to every member. An acknowledgement is made as the write is merged, so a write either carries the promise or comes with the partner's sync, and no home counts afresh |
| Only a voting home makes a write full | [Any home does](homes-and-holders.md), with confirmations that all come within 2 s | So a promised copy counts only among such confirmations, or beside a home that has merged the write. Mixing the two kinds is unsafe here, though it is not without promises |
| The third owner's writes are short | They are full once both partners confirm, each naming the other's run | Three stories of a slow link would otherwise turn degraded. A node votes only by a cover that knows its run |
| A voter promises once it finds the third away | Only when its partner is willing too | A node that is being cut off loses one peer first, and would bind itself to the other |
| A note keeps its name while its cover lasts | A new name every 2 s while the disk changes | Copies from earlier in the same outage would resume |
| A revert excuses whatever follows from it | A node that finds one takes back its promises, and doubts covers until it has caught up | Three stories gave stale reads after the revert had been noticed |

The evidence is the simulator's, which runs the real code: the seeds from `FIRST_OUTAGE_SEED` have outages one after another, with uneven heals, kills, lost disks, joins and leaves.
Of the first 400, 241 voted by a cover and 181 read from one alone.

## What it costs

At 600 nodes with one down, only its fellow owners keep anything: some 100 bytes for each partition, and two or three inquiries and one sync for each partner. Parting takes an inquiry and two messages each way.
Each acknowledgement of a partner grows by about 20 bytes. A slow node makes no pair, since only silence does.

A promise outlasts its partner's death. If the third owner returns and a partner dies before they have parted, writes are degraded until that one is back or removed.

## Not done

- A clean stop does not wait for a cover, and no operator can vouch for two disks that have both lost power.
- A cover does not answer alone a read that needs a second owner's clock, or must share something with a majority.
- Only keys with three owners have pairs. With four or five, a sync with N - W + 1 voters would find every write at the usual W. But not one at `w=2` that only an old disk and the absent owner had, which `r=3` is promised. So it was not built.
- A partner that pauses for long beside a wiped one may be a snapshot from an earlier pair, and nobody in reach can tell.

## Wrong guesses

That a node which waits for a slow witness after a pause could pair meanwhile. It took the witness for away, and made a cover of an owner as stale as itself.

That inquiries are free. Across a full link nodes seem to come and go, and their pairs kept it full. An owner must now have just answered within 0.4 s, or is left alone for a minute. Sparing only those known to be slow was not enough.

That a request ends with its receiver's disk. If the first state of a session already named the next disk, nobody noticed, and a pair never parted.

## Tests that changed

| Test | Change |
|---|---|
| The three that use `revert_behind_an_owner_that_was_down` | Their set-up keeps a pair from forming, so that the removal is still not degraded. And no message of the witness's is on its way at the revert |
| `a_reverted_node_that_waits_for_a_slow_witness_gives_no_vote_and_saves_writes`, `a_reverted_node_votes_while_its_only_witness_is_silent_and_stops_at_its_first_word` | They let the witness's last fast messages arrive first. One gave the revert away, so that nobody waited |
| `writes_are_saved_after_a_heal_although_a_clock_jumped_many_times_in_the_cut` | It tells its story 36 times, since the first twelve no longer met the open bug |
