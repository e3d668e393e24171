---
topic: Carts and causality
summary: "no sorts, which takes a fifth to a half off decoding, merging and encoding a row."
---

# Stamps are decoded, merged and encoded without sorting

*2027-01-08. Status: current.*

**Decision.** Keep the bytes as they are, and take the sorts and needless walks out of the code.

## The problem

In a profile of the benchmark, [stamps](stamps.md) took `Row::decode` from 2.7 to 5.5 µs an operation and `encode` from 0.8 to 2.2, and added about 1 each to merging and thinning, of some 40 in all.
They are kept in the order of their dots and encoded in that of their lines, so each step sorted wide items, and thinning rebuilt every line's stamps after each add.

## Options

Nanoseconds for one row, the median of 201 rounds over 100 made-up carts. All versions took turns in one process at `opt-level = 2`, on a busy machine: code that did not change varies by 6%. Nothing here was timed end to end.

| Change | Step | 15 runs, 230 bytes | 250 runs, 1.7 KB |
|---|---|---|---|
| Count the runs into the order of their labels, and write each stamp once | Decode | 1,345 to 1,067 | 19,071 to 11,577 |
| The same order, straight into the row's buffer | Encode | 989 to 763 | 18,592 to 12,530 |
| Find the crowded lines in one pass, and touch only those | Clone and thin | 984 to 449 | 16,590 to 9,507 |
| Copy the stamps whole beside an add | Merge | 1,265 to 990 | 12,270 to 8,526 |
| Read two-byte numbers inline. Not kept | Decode | 1,081 to 1,144 | 11,902 to 12,080 |

A row of one run decodes about 30 ns slower. In 200,000 random merges and thinnings, every version gave the same rows and the same bytes.

**Not built: stamps that are decoded only when asked for.** A read of a cart with no deadline needs none. But `decode` accepts one form only, so it would have to walk them anyway, or let a bad row into the store.

## Wrong guesses

That separate runs of each version would do. Beside other work they differed by half, which is more than most of the gains.
