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
| **Count units from both sides** | Chosen: a few counters a slot. Exact when nothing raced, a range otherwise. |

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
elsewhere, timed from when they were first due, and reported apart. A resent write with no key may apply twice, and the
check allows for that.

## Sets that replace, and retries that count once

2027-01-04. **A slot keeps its counters for added units, and beside them a short list of the values that sets have left. A keyed resend
may show twice in a read, and must count once in the audit.** This supersedes the figures under "Checking".

A set used to be so many units more or fewer, which counters could follow. Now concurrent sets show their largest, and counting them
would let 5 and 5 pass as 10. So each value is kept until a saved edit has surely seen it, and is tried as the largest, as
[the history checker](history-checker.md#sets) does. That leaves one entry for a line that has been set, and none for the others. A slot
with over 64 gives up on its values for good, and keeps checking its units: the bound on memory matters more here.

The generator cannot tell when a retry's attempts have met, so its reads allow the second copy to the end. The audit does not, and waits
up to `--audit-patience` for it to go. `bench/scenario hot-cart --idempotency-keys` demands one number for the lines that are only added to.

The same workload and seed against the naive store, 400,000 operations on 5,000 carts. "Trouble" makes 2% of answers degraded, 2% refused
and 2% resent. In the last rows one read in fifty was changed by one unit.

| | Before (`71258fb`) | After |
|---|--:|--:|
| Reads with one right answer | 64.7% | 76.6% |
| Audited carts with one right answer | 99.2% | 99.9% |
| ... with trouble | 74.0% | 76.1% |
| ... with trouble and keys | 74.3% | 81.6% |
| Changed reads caught | 90% | 95% |
| ... with trouble | 52% | 55% |
| ... on the hot cart | 54% | 59% |
| Instructions to choose and check an operation (callgrind, test profile) | 3,280 | 4,740 |

Reads are exact more often because a set now wipes the slate: it leaves one known value, whatever doubt there was about the units that it saw.

| Flaw | Wrong reads of about 28,000, before | After |
|---|--:|--:|
| An edit removes what its context never saw | 18,763 | 18,261 |
| Loses a write | 9,234 | 9,196 |
| Applies a write twice | 8,966 | 9,244 |
| Serves another cart | 274 | 274 |
| Reads an old copy | 207 | 214 |
| Revives a unit | 58 | 153 |
| A set swallows concurrent adds | | 13,315 |
| Sets add up | | 12,522 |
| The smallest set wins | | 12,262 |
| The latest set wins | | 9,399 |
| A set only removes | | 352 |
| A keyed retry doubles (wrong carts in the audit, of 2,000) | allowed | 226 |
| A twin survives the removal of the other (likewise) | allowed | 6 |

The first three mostly count how often a spoilt hot cart is read again. The store differs between the columns, as its sets do.
