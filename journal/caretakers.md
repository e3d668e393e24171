---
topic: Membership, catching up and repair
---

# A previous owner counts toward reads until its successor relieves it

*2027-01-09. Status: current.*

**Decision.** A voter that loses a partition becomes its [*caretaker*](../crates/protocol/src/readiness/caretakers.rs). A read that is short of votes asks the likely previous owners of each owner that is still moving in, and counts a caretaker in that one's place.
A new owner that is ready to vote first [relieves](../crates/protocol/src/background/catch_up/relief.rs) the caretakers in its data center. All of this needs level 12.

## The problem

A previous owner lost its vote as the ring changed, and its successor got one after the copy. [Two moves of one partition](bugs/overlapping-moves-stop-reads.md) left one voter, for hours at the target's size.

## Options

Only the last was built, so the rest are arguments.

| Option | Verdict |
|---|---|
| A move [waits](waiting-moves.md) while another owner of the partition is moving in | A record names at most eight members, and then waits with everything. With 30 changes an hour, each of which takes hours, dozens overlap, so moves would queue without end. It cannot help a cluster with one or two copies |
| Copy first, and take the seat afterwards | A node would keep and pull rows that it does not own. The ring would have to change for each partition as it is ready |
| The read hears all owners and all previous owners, as a catch-up does | Sound with no new message, but one dead node stops it |
| The caretaker lists the runs that have synced from it, and the read hears those too | A successor can vote, lose the seat and get it back in one run, unseen |
| **The successor relieves the caretaker before it votes** | Chosen. An unrelieved caretaker knows by itself that its seat has made no write full |

## Why it is right

A full write is on W voters. While a caretaker is not relieved, no new owner in its data center votes, so it has every full write that its seat has counted toward. Short writes stay on their holders until every owner votes.
A read counts a caretaker only if no owner that may have its seat has voted in that same read, since the relief can come between two answers.

A new owner must therefore find every caretaker in its data center. A voter's list of previous owners began empty, so a slow newcomer whose guides had all begun to vote since would have missed one. The list now begins with the caretakers that the voter met.

## What it costs

A read that needs a caretaker takes a second round trip, and asks up to four more nodes in each data center with a newcomer. A move takes one more local round trip. Writes are degraded while fewer than W owners vote, as before.

## What testing it found

Independent testing by a model, of this change, found three bugs in its first version.

- A caretaker counted while its successor was silent. With all three successors stopped, the caretakers made a quorum that lacked every short write, and `can-stop` allowed that. A caretaker now counts only together with its successor's answer: `caretakers_make_no_quorum_without_their_successors`.
- `can-stop` counted caretakers whose successors were to stop, though reads would not ask those. It has the same rule now.
- A read that waited through a cut kept the answer of a caretaker that had been replaced meanwhile. It now begins again: `a_read_asks_again_if_a_caretaker_may_have_been_replaced`.

## What is left

- A caretaker that restarts is one no more. `can-stop` counts caretakers, so it says no if reads need that one.
- A data center that comes or goes [has none](bugs/spares-caretaker-reads-stale.md).
- [Imports, and some exports](bugs/moves-stop-scans.md), wait for moves.

## Tests that changed

`new_owners_do_not_vote_on_the_word_of_predecessors_that_never_moved_in` and `a_retry_that_reaches_new_owners_before_the_records_do_brings_nothing_back` took a refused read as the sign that no new owner votes. They now demand the right answer, and check for votes apart from that. Three stories that took a read as the sign of a vote now also check that it needed no caretaker, or that nothing has moved.
