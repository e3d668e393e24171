---
topic: Membership, catching up and repair
summary: "a voter tells a newcomer whom to catch up from, so that a dead stranger holds nobody up."
---

# A voter tells a newcomer whom to catch up from

*2027-01-04. Status: current. Founding 600 nodes under load is still [a known defect](../docs/known-issues.md).*

**Decision.** An owner that votes remembers, in memory, which members have lost the partition since it began to vote. We call
such an owner a *guide*. A node that is catching up compares its data with the other owners and with the previous owners that
a guide names, and with nobody else. The rules of [catching up](catching-up.md) remain for when there is no guide.

## The problem

A new or wiped owner had to compare with every member of its data center, because any of them might still be voting in the
partition under an older ring. So one dead node kept every newcomer of its data center from voting, and among 200 members one
is nearly always dead. In one test, 73 of 427 carts refused strict reads although all their owners were up. A restarted owner
whose fellow owner was still moving in fared worse: it took a census of all the members.

## Why a guide knows

Nobody begins to vote without comparing with every other owner under the same member list. So an owner that has voted all
along has held every ring under which anybody began to vote. The members that were owners in those rings, and are no longer,
include everyone who can still be voting or can have confirmed a write. A guide's list starts empty, because the guide has just
caught up with all of them itself. It holds eight names for each data center, and beyond that the owner stops being a guide.

We first meant to use a guide only when all the other owners had moved in. The argument does not need that, so one guide is
enough however many of the other owners are new.

## Options

We worked through these by hand, and built only the last.

| Option | Verdict |
|---|---|
| Work out earlier rings from when each member joined and left | Nodes pass through different lists on their way to the same one, so any subset of concurrent changes may have been a ring. |
| Store the lists on disk | A disk may be old, so its list may lack the very name that matters. A list in memory is lost exactly when the vote is. |
| **Keep the lists in the voters' memory** | Chosen. |

## Three holes in the first draft

We found all three by writing schedules by hand. Each is now a simulator story and a planted bug.

1. **Forgetting on hearsay.** The draft dropped a name once the successor was known to have moved in, and a flag on the periodic
   repair message would have said so. But suppose that a write is on the previous owner and on B. The successor is wiped and B
   comes back on an old disk. The third owner guides both, names nobody, and never had the write. So a voter forgets only after
   it has itself compared with the successors, and found them voting. It then holds whatever the predecessor confirmed.
2. **Forgetting for an empty seat.** When a node leaves and nobody replaces it, "all the present owners there have moved in" is
   true and means nothing. So a voter forgets only when all of that data center's seats are filled.
3. **A write handed to owners that never voted.** C is cut off, all three owners are replaced, and A and B hand their rows to the
   three newcomers. These cannot vote without C, and then leave. C hears of it all at once, has voted throughout, and rightly names
   nobody. So a previous owner now releases its rows only to owners that vote. The price is that a leave does not end while its
   successors cannot vote.

We then wrote a model of one partition (`readiness/model.rs`) that uses the real rule, with joins, leaves, removals, restarts and
up to two lost disks. It found no fourth hole in 200,000 schedules. That is weak evidence: with the three holes put back it needed
85,459, 3,095 and 689,554 schedules to find them, and its first two versions did not find the first and third at all.

## Copying from nearby

A newcomer first *inquires*: it sends the other owners a comparison with no hashes, to hear their state and their lists. It then
copies from the previous owner in its own data center, and only afterwards compares with the distant owners. We did not guess the
predecessor from the ring, because [bounded loads](placement.md) make that guess wrong for about a tenth of the partitions that move.

## Founding

A new cluster has no guides, so it needs a census. But whoever finishes one becomes a guide, so only the first owner of each
partition takes it at once, and the others wait 25 ms for each member. A census asks 128 members a second, and begins only when
the member list has been steady for 2 ms for each member. One run each of `scripts/simulate storm founding --nodes 120`:

| | Before | After |
|---|--:|--:|
| Peak comparisons a second | 9,700 | 942 |
| Peak gossiped bytes a second | 7.1 MB | 2.6 MB |
| Packets in the first 5 s, against steady | 32× | 17× |
| Ready after | 6 s | 8 s |

Those figures are from before two later changes, which we made after trying 600 nodes. There the first 5 s fell from 67× to 21× the
steady packets, and from 57,000 to 13,000 new connections a second, but the cluster was not ready after 30 s.

- **A wrong guess: that waiting for a steady list cost nothing.** The old flood of comparisons had been what spread the member list,
  since each mismatch reconciled two lists. Without it the list was still changing after 30 s. A node that waits for a steady list
  now reconciles with one random member each time that it plans.
- The census did not ask suspects, and on full links thousands of healthy members were suspected. It now asks each of them once in a
  repair interval.

With both, 600 nodes under a tenth of the scenario's load are ready after 23 s, with a peak of about 20,000 comparisons a second in
the whole cluster (one run). Under the whole load we have not seen a founding end within 30 s: reads that cannot yet be answered,
pings and checks of the MTU keep the links full. A restart of all 600 needs no census, and took 4 s before these changes.

We did not try to skip the census on the grounds that no owner has ever moved in. Three wiped owners look just the same.

## Changes of the member list

Any change of the list still starts the count of comparisons again. It is not enough to watch the partition's own owners: when a
previous owner is removed, the other owners must have fenced it before their word counts, and a stored *moved in* is only checked
under an equal list. Comparisons that are under way go on, and rows that were fetched stay, so a change costs a few round trips.
In a simulator story a wiped node catches up under writes while the list changes every four seconds.
