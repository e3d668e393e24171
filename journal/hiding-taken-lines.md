---
topic: Clients and operators
summary: "what only one attempt took keeps its dots, so a removal still finds it."
---

# A checkout hides its lines

*2027-01-09. Status: current, from level 13. Below that a checkout ends its lines, and the sweep [puts some back](bugs/retried-checkout-loses-a-line.md).*

**Decision.** A checkout's write leaves its lines live. Reads hide what every attempt at that request has taken, and contexts omit it. The sweep ends those lines together with the records, after five minutes and once every write from before then has arrived.

## The problem

Two attempts at one checkout can take different lines, and what only one took must return. It returned under new dots. A removal that had seen the old ones ended the same dots as the checkout, left no trace, and so missed the line.

## Options

These were weighed on paper.

| Option | Verdict |
|---|---|
| The checkout supersedes its lines, so that only a removal kills them | A small change. But a removal that comes after the line is put back still misses it, and a dot that is superseded in another field passes for one that was issued twice |
| Only a degraded attempt hides | An attempt on the large side cannot know that its retry will be on the small one |
| **Every attempt hides** | Chosen. A line that returns has the dots that it always had, so a context of any age is exact, and it returns at the heal and not at the next sweep |

Reads, expiry and the feed already hid the lines of a merge, so they needed no new rule. The checkout is still planned as a removal, and only its ends of those lines are left out.

## What had to be found

Four places took a removed line for a dead one: the flags of a degraded write, the line that a home has its replicas check, their check of it, and the outline that they send. `checkouts_are_to_deadlines_what_removals_are` runs the models of expiry with a checkout for every removal.

- Hiding drops the aliases of what it hides. So a retry must be answered from the row as it is stored, or two attempts that each took one twin would seem to have taken nothing.
- The records of one request must end together. If the earlier went first, the later would hide what only it had taken.
- A line that returns needs its details, even if both attempts took those.

## Cost

For five minutes a cart has its lines twice, once hidden and once in the record, and each read or write of it goes through the records. A checkout's token no longer names its lines as ended.

That shows only on a key that is checked out again and again. These are the milliseconds for one `HINCRBY` after so many checkouts, on three nodes of a busy machine. Each is one run, and the last two rows had the development profile.

| | 10 | 100 | 300 | 600 |
|---|---|---|---|---|
| Release 0.3.0 | 0.9 | 1.3 | 1.5 | 2.6 |
| Hiding, with each record's lines decoded | 1.7 | 6.1 | 21 | 28 |
| **With their dots listed in front** | 2.2 | 3.6 | 5.7 | 10 |

A write still works out what is hidden several times. No function stands out in a profile.
