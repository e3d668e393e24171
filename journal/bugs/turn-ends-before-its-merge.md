---
topic: Wrong answers
summary: "a turn lasts until its delta is merged."
---

# At a heal, two strict checkouts both got the cart

*2027-01-09. Status: fixed.*

Found by independent testing by a model, which checked a record of clients' requests.

## How it showed

A cart got keyed adds on the small side of a cut, and a double click on checkout was retried until the heal. Both clicks got the cart in 128 of 900 tries.
Neither answer was degraded, and `cartwheel_turns_lost_total` stayed 0.

## Cause

The first edit's delta carried receipts. Filing those needed a read from the device, so the home parked its own `Store`. It took its empty loopback to mean that the delta
was merged, and judged the next edit against the old copy.

## Fix

The replica knows the keys of its own parked deltas, and their lines wait (`serve/home/turns.rs`). After 0.4 s the home counts as late. The next edit then goes on, and is counted.

A home whose fsyncs were stuck also left itself out of a write, like any stuck replica. It now merges every write that takes a turn (`commands_take_turns_at_a_home_whose_disk_is_slow_to_sync`).

## Cost

Writes that wait for a turn also wait for the device, for up to 0.4 s.

## Test

`a_turn_lasts_until_the_home_has_looked_for_its_deltas_twins`, with the planted bug `a-turn-ends-while-its-delta-is-parked`.
