---
topic: Speed and scale
summary: "a ninth of the messages, whether writes are full or short. It splits where a replica tells them apart."
---

# A turn's writes are saved as one shipment

*2027-01-10. Status: current, from level 13.*

**Decision.** A home saves all the deltas that reach it in one turn, and have the same owners, with one request to each node and one confirmation. Whether they are full or short is judged once.
That is the only way to save: a lone write is a shipment of one. Where a replica says different things of its loads, the shipment splits.

## The problem

An add cost about 150 µs of all nodes' CPU, with a flat profile. For each write its home kept a record, judged its copies six times, sent three requests and took four replies, each with a debt.
It also decoded the delta twice that its own entry had just encoded. A busy node has about seven writes in a turn, and nearly always one set of owners.

## Options

| Option | Outcome |
|---|---|
| A path beside the old one, for writes that meet no trouble | Built as a prototype, and took 30% off a saturated add. But it restated the rule for a full write, and Redis's commands, short writes and hints all passed it by. So an outage gained nothing |
| One confirmation with the weakest word of all its loads | On paper. One partition that has yet to vote would make its neighbours short, and one cold row would delay them all |
| The home sorts writes by what replicas will say | On paper. It cannot know which rows are cold, or where a replica has promises and lessees |
| A word names its loads, and the home splits its state to match | Built |

A word has a mask of 64 places. If that covers only part of a *lot*, the lot is cloned, and the word applies to one half. So the rules for copies and leases are as they were, and each write is saved just when it would be alone.
Stand-ins, holders and leases needed no change. Only three things are shared that were not: an age, which makes no write over 0.1 s older, the audience of a short write, and the latest clock.

A shipment is cut to fit a datagram, which is about twelve adds. Below level 13 it has one load, and travels in the old forms.

## What each change gained

Counts are from the test of costs, for all six nodes together.

| For each request | Before | After |
|---|--:|--:|
| Messages between nodes, for any write | 4.1 | 0.4 to 0.5 |
| The same in a cut | 3.4 | 0.3 to 0.4 |
| Bytes sent for an add; in a cut | 438; 338 | 327; 233 |
| Allocations for an add; for `HINCRBY` | 151; 211 | 138; 169 |
| Encodes for `HINCRBY` | 8 | 4 |

The figures before are the old ceilings, less their 5% of slack. `HINCRBY`'s encodes fell because a load now names the digest of the home's whole copy. A replica that has the same makes no report.

Times are single runs of three real nodes at 10,000 adds a second, on a machine that was several times overloaded. Saving and confirming fell from about 13% of the profile to 6%.
An add took 135 µs in a build without shipments and 118 in one with them. Those were a few other commits apart, so trust the shares more than the times.

Two smaller changes followed, which were not timed apart. Their shares of the profile before them were:

| Change | Share |
|---|--:|
| An issuer forgets dots as their row shows them, and not when the write is answered. So it seldom merges a busy cart with what is outstanding. Offers keep no index by age | About 1.5% of an add |
| Stalled shipments of one age raise one alarm, and an entry raises none for a write that it is shipping itself. An owner makes no route to find itself | About 3% of the mix, as a cut begins |

## What was not built

The roofline for numbering, saving and confirming is about 2.5 µs an add, by reasoning alone. They take about 15% of a profile that is still flat, so they are several times above it.

- **Calls in place of a node's four items to itself for each write.** The other three are now paid for each shipment. Routing all of them is about 1.5% of an add. The queue also keeps a decline behind its request, for nothing.
- **One errand for a turn's writes.** Offers, declines and turns would all need places too. Choosing homes is under 2% of an add.
- **A queue of deadlines.** A scan is due whenever a peer's standing changes, which in a cut is about as often as any deadline. What cost time there was the work for each write, and not finding it. [A time for each request](departures.md) came later.

The rest is in rows: the home walks its copy to number, stamp and check each write, and three nodes merge and encode it.

## Wrong guesses

- That the messages were most of the cost. Nine tenths of them went, and a tenth of the allocations.
- That a node's count of parked requests could stay one for each message. It stands for writes, so it counts loads, and so does the backlog that closes the door in an overload.
- That stories which count messages would stay as strict. One that forbids resends passed with its planted bug, and now counts deltas.

## Tests

`lots.rs` counts messages on both sides of a cut, and has a cold row in a shipment, with a planted bug. `a_renewal_that_is_turned_back_leaves_the_rest_of_its_shipment_alone` splits one by a refusal.

Six real nodes took 128,000 `HINCRBY`s beside release 0.3.0, through a cut, through `upgrade finish`, and through another cut. Every sum and total was right.
