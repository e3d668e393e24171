---
topic: Wrong answers
summary: "rows wait for the records that a cut has stranded, and bring those that were settled in the last two minutes."
---

# A degraded read counts a retry twice just after a heal

*2027-01-05. Status: fixed in part.*

## How it showed

In the recorder's `links` (seed 330109), an add of one line was attempted on both sides of a cut. One side had two of the cart's owners. 0.3 s after the heal, the third answered a degraded read
from its own copy, with twice the quantity. No disk was lost, and nobody had edited the line. `links,long` (seed 320139) had one such read behind a one-way cut.

In the simulator, with no message held back, that owner's copy had both attempts after 4 of 40 such cuts, for 8 to 69 ms.

## Cause

A record travels with its row only while it is [unsettled](retry-counts-twice.md). The two owners are a majority, so theirs is settled, and repair brings the third their dots without it.
That owner's own record has not reached them yet. Its copy then has a live dot of each attempt, and nothing says that they are twins.

A read that is not degraded shares the unsettled record with a majority, and learns of the twin. One that this owner answers alone cannot.

## Fix

A record that is overdue while most of its key's owners are down is **stranded** (`store/unsettled.rs`). Once those owners are in reach again, the node takes no row of that key which lacks the record's dots,
until it has settled the record. That brings back the aliases, so the twin's dots arrive as what they are.

- A sync keeps the row that it has fetched, and goes on afterwards. A handoff is told that the node is busy. A read repair is dropped.
- A fallback with a hint is often heard before any owner is. So each giver is put off for 5 s even while the owners seem out of reach.
- Rows wait for a minute at most after the heal, and not at all while the records cannot be settled. A saved write must not stay on too few disks for their sake.

**What this left**, until [records stayed recent](#recent-records). The same two attempts can come in the other order. An owner gets the first by repair, is cut off, and takes the retry. It has no record to compare with.
A full cure would send every owner the records of a whole outage at its rejoin, ahead of its rows. Records are [left undelivered](../../crates/protocol/src/idempotency.rs) to spare it just that.
And a twin still gets in unannounced after those limits, or if the cut was too short for the record to become overdue.

## Tests

`a_degraded_read_just_after_a_heal_does_not_count_a_retry_twice`, and `no_copy_counts_a_retry_twice_in_the_moments_after_a_heal`, which looks at every copy through 120 heals. Each has a planted bug.

## Cost

After a heal, a partition's repair and hints can wait for up to a minute on an owner that took keyed writes on the small side. During the cut, a hint for such a key can wait 5 s.
`cartwheel_loads_awaiting_records_total` counts the hints that were put off.

## Attempts that failed

**Waiting only while most owners are in reach.** In clusters with fallbacks, a copy still counted both attempts after 20 of 80 heals, because the hint came first.

**Settling a record only once every owner has it**, so that repair brings it to the owner that was away. That cured the case that is left, and broke six other stories. In one a wiped owner did not catch up while a cart was hot,
and in another an owner that had restarted did not catch up while deliveries were late. A rejoin also replayed the records of its outage. And the list of unsettled records holds 131,072, so any long outage of one owner would fill it, and degrade the reads of healthy carts.
That is worse than a degraded read which is wrong until the heal, so it was undone. An index on the disk would lift that limit, and has not been built.

## Seen again at `f8152a8`

The recorder found five degraded reads that counted a retry twice. No read that was not degraded did, and every cart ended right. Only the first fits the cause above on its face, and none was traced before their records were lost.

| Run | Reads | The read went through |
|---|--:|---|
| `unreadable`, 420111 | 1 | The owner on the small side, 0.06 s after the heal. Each side had taken an attempt |
| `all,hot`, 420147 | 2 | An owner, within 0.05 s of the second attempt. A data center was cut off, and so were random pairs. Both attempts were degraded |
| `all,hot`, 420147 | 1 | No owner, 1.1 s after that heal, while the second attempt was under way |
| `links,long`, 420148 | 1 | No owner, 1 s after the last attempt. It could reach two owners, which could not reach each other. The third was cut off |

The last was told in the simulator, with 180 retries and 2,160 reads. None counted twice.

## Recent records

*Added 2027-01-06.* Those reads had two causes, as far as new runs can tell. One was that [a degraded read compared too few records](degraded-read-compares-few-records.md). The other was the case above, seen through other nodes.
`links,long` with seed 420148 showed it again, in four reads of one write through three nodes of one data center, within 2 s of the first attempt. One took 3 ms, so that data center's own copies had both attempts.
Where only some pairs are cut off, a read repair or a hint brings an owner the first attempt a moment after it was settled without that owner.

**Fix.** A record that is settled while an owner may lack it stays in memory as **recent**, for the two minutes in which a client may retry (`store/recent.rs`). It rides in the same parcels and pages as the unsettled ones.
The receiver files those whose dots are new to it, and does not deliver them. A degraded read compares them too. Nothing waits for a recent record or counts on one, so this does none of the harm of the attempt above.

A node keeps 65,536, and 1,024 of one key, and forgets the oldest first. `cartwheel_recent_records` counts them. A row carries its newest 256, and a page its newest 4.

In the search of 108 simulated clusters, this took the retries that were counted twice from 52 in 7 clusters to 17 in one, whose cart took 50 keyed adds a second.
On real nodes, `links,long` with seed 420148 had four and two such reads in two runs before both fixes, and none in one run after. `all,hot` with seed 420147 had none in one run before, and none in one after.
That last run had two degraded reads that missed a degraded write with a holder in reach, which were not traced.

**Tests.** `a_degraded_read_does_not_count_a_retry_twice_on_an_owner_that_had_the_first_attempt_by_repair` was expected to fail, and now passes. It and `a_read_repair_brings_the_record_of_an_attempt_that_has_just_been_settled` each have a planted bug.
Recent records hid thirteen other planted bugs, which now switch them off too. `a_read_under_a_lease_does_not_count_a_retry_twice_before_it_is_stored_again` needs an owner with dots and no record, so its cut now outlasts the two minutes.

**Cost.** Nine simulated nodes took 200 keyed adds and 200 reads a second. These are the kilobytes that they sent in 20 s, without recent records and with them. The simulated storms have no keyed writes.

| | No fault | A data center is cut off | Just after its heal |
|---|--:|--:|--:|
| 500 carts | 4,763 and 4,763 | 7,018 and 7,510 | 6,354 and 7,943 |
| One cart | 10,341 and 10,611 | 9,033 and 10,197 | 19,571 and 21,720 |

With 16 to a page, the search found the same, and the hot cart sent 12,672 in the cut.

**What is left.** The dots still come alone if over 256 keyed writes to the cart have followed, or over 4 for a read repair; if the write [had over sixteen lines](wide-records-stall-a-node.md); if the sender has restarted, or has settled 65,536 others since; or after the two minutes.
`a_degraded_read_does_not_count_a_retry_twice_on_an_owner_that_missed_hundreds_of_keyed_writes` is expected to fail.

Two rollbacks are [another matter](retry-counts-twice.md). There every owner had the record, so nobody knows that it is lacking.
