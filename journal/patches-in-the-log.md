---
topic: The disk
summary: "an add to 5,000 lines logs 12 KB where it logged 304, but still walks the whole row."
---

# A long value is logged as a patch of its last one

*2027-01-10. Status: current.*

**Decision.** From format 8, a value of 1 KiB or more whose key is in the write buffer goes to the log as what sets it apart. Opening the disk applies the patches in order. The buffer and the tables still have whole values, so nothing above the engine knows.

## The problem

Each add to a cart of 5,000 lines wrote 100 KB to each replica's log.

## Measurements

One client's `HINCRBY`s, one at a time, on three nodes of an overloaded machine. Each is one run of 4 s. A commit takes at least a page, and most of the small cart's time is that of waking for a lone request.

| Lines | Log bytes before | After | µs of all nodes' CPU before | After |
|--:|--:|--:|--:|--:|
| 5 | 11,300 | 11,600 | 1,390 | 1,250 |
| 200 | 23,000 | 11,400 | 1,560 | 1,390 |
| 5,000 | 303,900 | 11,800 | 4,440 | 2,600 |

The bytes are this change's alone. The times include merging in place and [slots](slots.md). Making the patches took 2% of the long cart's time.

**The aim is missed.** An add to the long cart was to cost three times one to the short. It is twice as much here only because lone requests are dear: it still costs 1.3 ms more, which is about ten adds of a busy node.
In a profile from before the last of those changes, encoding took 16% of all the time, hashing 6%, and numbering and stamping at the home 8%. All of those walk the whole row.

## Options

| Option | Why not |
|---|---|
| Log the write's delta, and store the row later | Only this would spare the encoding and hashing. But the trees and the log of changes would lack writes that have been confirmed, and catching up, handing off and expiry all rely on their having them. Each pull and sync would have to wait for a further commit. It is not built |
| Keep the hash's state after the labels, which seldom change | A row's digest begins with its length |

## Cost

A damaged record of the log now also loses that value's later patches, until the buffer is flushed. A salvage then keeps the last value that it can make, as it may keep any older one, and the node catches up. Each patch has a checksum of the value that it is for.
