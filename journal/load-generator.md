---
topic: Testing
summary: "every benchmark answer is checked, in bounded memory."
---

# A load generator that checks every answer

*2027-01-04. Status: current. Its checks were extended when the rules for sets and retries changed, and this entry
covers both versions.*

**Decision.** The load generator checks each answer as it arrives, using a few counters for each line of a cart and a
short list of the values that sets have left. The check is exact when no writes raced, and gives a range otherwise.
Every report prints the share of checks that were exact.

## The problem

A benchmark that does not check its answers rewards a store for being wrong. But [the history
checker](history-checker.md) keeps every operation, and a 20-minute run at 105,000 operations a second has 126 million.
The check has to run as answers arrive, in memory that does not grow, and cost far less than the store.

## Options

Only the last was built. The others fail on paper.

| Option | Verdict |
|---|---|
| Decode contexts, and model the dots | Exact, but it would share the store's causality code, and so its mistakes. |
| Keep one request in flight for each cart | Exact, but the hottest cart would get 70 operations a second instead of 7,000. |
| Use a new item name for every add | Exact, but then no add ever lands on a busy line, which is the case that the store is designed for. |
| **Keep a lower and an upper count of each line's units** | Chosen. `crates/bench/src/check` explains the counters. |

The price is that each cart must be checked by the one thread that writes it. So carts are divided among machines and
threads by popularity rank, and each thread sends at its carts' share of the rate. The thread with the hottest cart is
busier than the rest.

The check is weak for a cart that many shoppers edit at once (the hottest few), for edits made from degraded reads, and
at N = 6, where a read without a session token need not reflect anything. There the permitted range is wide, and the
history checker is the real test.

## Sets and retries

In version 0.1 a set added or removed units, which counters could follow. Now [concurrent sets show the largest
value](assignments.md), and counting them would let two sets of 5 pass as 10. So each value is kept until a saved edit
has certainly seen it, and each is tried as the largest, as [the history checker does](history-checker.md#sets). That
leaves one entry for a line that has been set, and none for other lines. A line with over 64 entries stops checking its
values for good, and goes on checking its units, because bounded memory matters more here.

The generator cannot tell when a retry's attempts have met, so its reads allow a second copy until the end of the run.
The final audit of every cart does not, and waits up to `--audit-patience` for the copy to go.
`bench/scenario hot-cart --idempotency-keys` demands one exact number for lines that are only added to.

## Is the check right?

Its tests run the real workload against a naive store that serves and answers requests in random order. A correct store
always passes, even with refusals, resends and degraded answers. The first version caught each of seven planted flaws,
and with 40 requests in flight on 5,000 carts it was exact for 64% of reads and 98.7% of audited carts.

We compared the two versions on the same workload and seed, with 400,000 operations on 5,000 carts. "With faults" makes
2% of answers degraded, 2% refused and 2% resent. For the "changed reads" rows, one read in fifty was changed by one
unit.

| | First version (`71258fb`) | Second |
|---|--:|--:|
| Reads with only one right answer | 64.7% | 76.6% |
| Audited carts with only one right answer | 99.2% | 99.9% |
| The same, with faults | 74.0% | 76.1% |
| The same, with faults and idempotency keys | 74.3% | 81.6% |
| Changed reads caught | 90% | 95% |
| The same, with faults | 52% | 55% |
| The same, on the hot cart | 54% | 59% |
| Instructions to choose and check an operation (callgrind, test profile) | 3,280 | 4,740 |

Reads are now exact more often because a set leaves one known value, however much doubt there was about the units that
it replaced.

| Flaw planted in the naive store | Wrong reads reported, of about 28,000: first version | Second |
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
| One attempt survives the removal of the other (likewise) | allowed | 6 |

The first three rows mostly count how often a spoilt hot cart is read again. The naive store differs between the
columns, because its sets do.

## Keeping carts the right size

[The workload](starting-design.md#1-the-job-the-measure-and-the-target) asks for five lines on average with a tail to
200, and also for 70% adds and 5% clears. Those conflict. If every add opens a new line, a cart gains 0.6 lines with
each write and is cleared every 20 writes, so all busy carts tend to 12 lines and the tail disappears.

So each cart has a fixed number of slots. An add fills an empty slot with a new item, or else raises a quantity. The
largest 1.5% of carts are wish lists, whose clears go to other carts instead. The initial load draws each cart from its
steady state. A test measures 5.04 lines on average after loading, and 5.20 after 23 writes a cart, while the largest
cart goes from 200 lines to 199.

An average read returns about six lines, because a clear with an older context leaves a hot cart's newer units in place.
We left that, since it makes the store's job harder.

A cart's size follows from its popularity rank, not from the random seed. Otherwise one seed in 70 would make the
hottest cart a wish list, and that run could not be compared with any other.

## The generator's own cost

Against a stub server on loopback, on a shared machine, the first version sent 160,000 operations a second in an open
loop on 0.7 of a core, and 1.08 million in a closed loop on two threads. The open loop sends once a millisecond, which
adds about 1 ms to every latency that it reports.

## Failing over

The generator gives up on a node when a connection breaks, or after 2 s of silence, which is Jedis's timeout. It resends
that node's requests elsewhere, times them from when they were first due, and reports them separately. A resent write
with no idempotency key may apply twice, and the check allows for that.
