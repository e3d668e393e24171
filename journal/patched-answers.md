---
topic: Reads and writes
summary: "a hot cart was in nearly every answer, and now takes a tenth of the bytes."
---

# A long row goes to its reader as a patch of the last

*2027-01-10. Status: current. It amends [second rounds](second-rounds.md).*

**Decision.** A replica keeps the last row of 512 bytes or more that it has sent each reader, for up to a second. It sends the next compressed against that, or nothing if it is the same.
An owner decodes, compares and renders each form once. A patch whose base is missing counts as a row that was left out, and is asked for whole.

## The problem

A hot cart's copies always differ by the writes that are on their way. On nine nodes at 7,500 operations a second each, the hottest node was sent 490 rows a second of over 1 KB, 1.8 MB in all, and each datagram of that twice.
The average node was sent 0.75 MB. Rows grow with the age of their editors' contexts, so this rises as the cluster slows.

The main job's load has twelve threads with 1,024 editors each. Our short runs had four, whose contexts are a third as old.

## Options

| | |
|---|---|
| A patch of the last row that the *reader* has | That is a round trip old, which is why it was put aside before. But the channel keeps order, so the last that was *sent* will do, and that is 2 ms old |
| The voter names the deltas that it has merged, and the reader shows its own row | That row has writes which are on one disk, so it can give no context. Not built |
| The voter sends those deltas, and the reader applies them | Copies take deltas in different orders, so the two ends have no common base. Not built |
| `Row::beyond` the last | A row with a later stamp or with burials goes whole. Not built |
| The log's [patches](patches-in-the-log.md) | They are in the engine, and made for a few edits. One new label renumbers most runs. Not tried |
| A hot key joins only every third ballot | It adds 2 ms to every read on its connection, and an outage has 5 to spare. Not built |
| **LZ4, with the last row as its dictionary** | Below. The library was already there |

## What it gained

Counts from one run at 9,000 a second, for each node that sent such rows:

| | Rows a second | Unchanged | Whole | KB a second before | After |
|---|--:|--:|--:|--:|--:|
| The large side, in a cut | 198 | 46% | 1% | 373 | 27 |
| The returning side, in the heal's first 4 s | 609 | 40% | 9% | 1,051 | 145 |
| The same, 8 s later | 687 | 48% | 2% | 1,289 | 117 |

**Its gain in CPU was not measured by itself.** The machine's speed changed by half from one run to the next. By the cost of a datagram and of a decode in a profile, we reckon 5 to 10% of the hottest node, and 3 or 4% of the others.

On lopsided links, with and without a cut, no answer was wrong. A random search of 3,000 fresh seeds, with every row of 8 bytes or more patched, sent 410,000 patches and found no wrong answer.

## What is left

- Only an owner's plain answers reuse the decoded row. A node that has no copy decodes each.
- An answer that goes by stream or waits for the disk has whole rows, and so has one of over 24 datagrams.
- The reads themselves are now 9 to 12% of a node, and the door that parses and renders them takes more. So ballots still keep a record for each reader.
- Sharing stays, since it also compares receipts. The shortcut for leased reads stays too: without it each such read takes a ballot to itself.
