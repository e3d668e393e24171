---
topic: Wrong answers
summary: "it now asks for those that a page had no room for, and waits for slow replicas."
---

# A degraded read compared too few records

*2027-01-06. Status: fixed.*

## How it showed

The recorder had found [degraded reads that counted a retry twice](settled-twin-travels-alone.md#seen-again-at-f8152a8), and none had been traced. A search in the simulator then showed the same.
Nine nodes took keyed adds to one cart, of which three in ten were retried, for 12 s of a cut and 3 s after it. The cut was of a data center, of random pairs, or both.
In 18 of 108 clusters, degraded reads counted 224 retries twice. For 185 of those no single copy had both attempts: the read had put them together.

## Cause

A degraded read gives the idempotency records that it has met to the replicas that have answered it, which name any twins. That fell short in three ways.

- A page brings 16 records, the oldest. Only a read that was not degraded asked for the rest, and a cut soon leaves a busy cart with more. This was nearly all of the 185.
- A read that gave up its second round answered at once, and compared nothing.
- The replicas were given 150 ms, which a slow link takes for one round trip.

## Fix

A degraded read now reads again the replicas that hide records of dots which some answering owner lacks. A read that gives up its second round goes on as a degraded one.
Each of the two steps waits up to a second for a replica that is not down (`coordinator/read/sharing.rs`). The read before an `HSET` or `HDEL` has a write behind it, so it keeps to one step and 150 ms.

That left 52 retries in 7 clusters. They have [another cause](settled-twin-travels-alone.md).

## Tests

Each has a planted bug.

- `a_degraded_read_finds_twins_among_more_records_than_a_page_brings`
- `a_read_that_gives_up_its_second_round_finds_the_twins_of_the_records_that_it_has`
- `a_degraded_read_waits_for_a_slow_replica_to_name_the_twins`

## Cost

A degraded read of a cart with many keyed writes can take one more round trip, and up to 2 s more if a replica falls silent just then. The bytes that nine simulated nodes sent in a cut did not rise.
