# The load generator, and checking every answer

## The problem

A benchmark that does not check its answers rewards a store for being wrong. But the history checker keeps every
operation, and a 20-minute run at 105,000 operations a second has 126 million. The check has to run as answers arrive,
in memory that does not grow, and cost far less than the store.

## Checking

Only the last of these was built; the others fail on paper.

| Option | Why not, or why |
|---|---|
| Decode contexts and model the dots | Exact, but it would share the store's causality code and its mistakes. |
| One request in flight for each cart | Exact, but the hottest cart would get 70 operations a second instead of 7,000. |
| A new item name for every add | Exact, but then no add ever lands on a busy line, which is the case the design is built for. |
| **Count units from both sides** | Chosen: eight counters a slot. Exact when nothing raced, a range otherwise. |

`crates/bench/src/check` explains the counters. Its tests run the real workload against a naive store, with requests
served and answered in random order: a right store always passes, with refusals, resends and degraded answers too, and
each of seven planted flaws is caught. With 40 requests in flight on 5,000 carts, 64% of reads and 98.7% of audited carts
had only one answer that would pass. Every report prints both shares, so a run in which the check went slack shows it.

The price: a cart is checked by the one thread that writes it, so carts are dealt to machines and threads by rank, and
each lane sends at its carts' share of the rate. The hottest lane is busier than the rest.

Where it is weak: a cart that is edited by many shoppers at once (the hottest few), edits made from degraded reads, and
N=6, where no read is owed anything without a token. There the range is wide, and the history checker is the real test.

## Carts that keep their size

The design asks for five lines on average with a tail to 200, and also for 70% adds and 5% clears. Those disagree. If
every add opens a line, a cart gains 0.6 lines a write and is cleared every 20 writes: all busy carts tend to 12 lines, and
the tail is gone. So a cart has a fixed number of slots, an add fills an empty one with a new item or else raises a
quantity, and the 1.5% largest are wish lists whose clears go to other carts. The preload draws each cart from its steady
state. Measured in the test: 5.04 lines after the preload and 5.20 after 23 writes a cart; the largest 200, then 199.

A read returns more than five, about six, because a clear with an older context leaves a hot cart's newer units in it.
We left that: it errs against the store.

Sizes follow rank and not the seed. Otherwise one seed in 70 would make the hottest cart a wish list, and that run could
not be compared with any other.

## Its own cost

Against a stub server on loopback, on a shared machine: 160,000 operations a second in an open loop on 0.7 of a core, and
1.08 million in a closed loop on two threads. The open loop sends once a millisecond, which adds about 1 ms to every latency
that it reports.

## Failing over

A node is given up when a connection breaks or after 2 s of silence, which is Jedis's timeout. Its requests are sent again
elsewhere, timed from when they were first due, and reported apart. A resent write may apply twice, and the check allows
for that even with `--idempotency-keys`, since the promise does; "applies once" is the history checker's to test.
