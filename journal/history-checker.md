# A history checker that knows no dots

*The first part describes the checker as it was when a `set` was a difference and retries could double. Its figures, and what it
says of sets and excused doubles, are superseded by [the second](#sets-that-replace-and-retries-that-count-once).*

**The problem.** The promises are about causality, and the store keeps it in dots. A checker that decoded
contexts would inherit any mistake in them. It has to judge from quantities and values alone, never raise a
false alarm over a million simulated histories, and still notice one unit missing from a busy line.

## Options

These were weighed on paper; only the last was built.

| Option | Why not |
|---|---|
| Search for an order of events that explains the history, as linearizability checkers do | Exponential, and there is no single order to find: both sides of a split are right. |
| Only ever add unique items, and check sets | Exact, but it never tries `set`, or a remove beside an add of the same item, where cart stores go wrong. |
| For shared items: at least the saved adds less all removals, at most all adds less the largest removal | Sound, but the two drift apart with every overlap, and after a few seconds anything passes. |
| **Count units seen and dead, and let reads tighten the bounds** | Chosen. |

An object's value is treated as a cart's line, so one piece of arithmetic (`testing/checker/src/line.rs`) serves
both, and a unique item is merely the case where the bounds meet. Three things keep a shared line sharp:

- A removal buries all that its context saw. That includes every add that was due for the read behind it, live
  or dead, so the latest removal alone gives the upper bound.
- A whole read proves how far earlier removals overlapped. One quiet read makes the line exact again.
- Adds that started after the last context was taken cannot have been removed, whatever came before.

## Is the checker right?

`testing/checker/tests/model` runs it on a toy store that holds every unit in a set and takes every liberty
the promises leave: unconfirmed writes that come and go, updated contexts that learn of other removals, pages,
excused doubles, wiped disks. 600,000 histories raised no alarm (`SEEDS=600000`). Of 68 million quantities, 65%
had only one right answer. Then eight flaws were put in the toy, one at a time:

| Flaw | Caught, of 1,000 short histories |
|---|---|
| A write replaces what its context never saw | 883 |
| Confirms after one copy | 867 |
| Ignores tokens | 544 |
| Drops tombstones | 350 |
| Does not admit to being degraded | 310 |
| A retry doubles | 96 |
| A write does not bury its ancestors | 72 |
| A `set` needs its add to have arrived | 26 |

A million operations on one key are built and checked in under five seconds, on a shared machine.

## What went wrong

- Learning from reads believed wrong reads too. One stale read made the next, correct, read look like a revival.
  A line that has been reported is no longer learned from.
- P1 covers a write only while one of its W nodes survives, and a client cannot know which they were. Once W
  different disks are lost, every earlier write is excused and a run checks next to nothing. So the fault schedule
  wipes, rolls back, damages and finally removes the *same* node, and each verdict counts the writes excused.

## What it cannot see

- Which nodes answered a degraded read. Such a read is checked for inventing, doubling, or showing a version beside
  its own successor, and not for what it leaves out.
- Whether a missing write was lost or wrongly replaced. The anomaly is certain; its name is a guess.
- Whether a write was synced. `kill -9` leaves the page cache alone, so that takes the simulator or a power cut.

# Sets that replace, and retries that count once

2027-01-04. **Units are still only counted. The values that sets leave are followed one by one, and each is tried as the largest.
A retry's copy is a *spare* that reads may show until something proves that the attempts have met.** The old excuses for doubling
(a split, two crashes, a failing disk, a ring change) are gone.

**The problem.** The contract changed: a line now shows its largest concurrent set plus the adds that no set saw, and a keyed retry
counts once through anything but lost disks. The old checker would have called the new store wrong, and it let 85% of the
simulator's retried writes double. The danger in rewriting a checker is that it passes because it has gone slack.

## Sets

| Option | Verdict |
|---|---|
| Count a set as that many units, with slack for those that are hidden | On paper. The slack is exactly the bug that the new contract forbids: 5 and 5 would pass as 10. |
| Bound the largest value and the units separately, and add the bounds | On paper. With `set 5` under way from 3, anything from 0 to 8 passes. The old checker allowed 3 to 5. |
| Keep every world that explains the reads so far | On paper. Exact, and exponential in the unconfirmed writes, which never resolve. |
| **Try each possible value as the largest, and take what follows from it** | Chosen. If 5 is live, its set has arrived and what it saw is dead. If it is not, the set has removed nothing. Only 3 and 5 pass. |

A native read that lists `concurrent` gives the whole line away, and one that lists nothing proves that there is one value at most. Of
text, the latest must be shown; that is checked only where the recorder knows the clocks' error.

## Retries

No client sees two attempts meet on a replica. Three things prove that they have, and each binds different reads:

| Proof | Binds |
|---|---|
| Both were saved, not degraded, on quorums that share an owner, with no disk lost and no ring change between | Reads whose quorum meets that of the later attempt, or of the smaller if they overlapped |
| Every node called itself settled after both came to rest | Majority reads. If all owners were known to agree, degraded reads too |
| The run is over | Every owner's final copy |

An abandoned attempt is at rest only after its coordinator has had W prompt nodes for five seconds. A write's units count once, and are
dead once *any* copy is; spares are added on top, in whole copies. So a remove that saw one copy is held to having taken both, and one
that saw two is not credited with two. A double may last only after a retry more than two minutes late, an hour of trouble, or the loss
of every disk that may hold an attempt's record: one if it was never confirmed, W if it was.

## Four more checks

- **Slowness** is a fault of its own. It excuses a late answer, and never a refusal. The exception is a node that has just come back
  behind a slow link, for the 8.8 s in which no news of it need have come.
- **What every owner had** (a write at W = N, or from before the cluster was known to agree) binds degraded reads, and caps the quantity
  that `HINCRBY` reports, until two disks are lost or the ring changes.
- **`DEL`, `HDEL` and `HSET`** may take anything written until a second after their client hung up, and nothing later.
- **A page** with another after it is never empty.

## Is it as strict as before?

The toy store now has sets, listings, twins and Redis's commands, and 400,000 of its histories raised no alarm (`SEEDS=400000`).

The two contracts agree about adds, removes, clears and objects. So both checkers judged the same 20,000 histories of those from the toy
store, and the same again with one quantity of one read changed by one:

| | Before (`71258fb`) | After |
|---|--:|--:|
| False alarms | 0 | 0 |
| Quantities with only one right answer | 1,697,898 | 1,809,744 |
| Quantities checked | 2,647,580 | 2,965,790 |
| Changed quantities caught | 14,638 | 14,966 |
| ... that the other checker missed | **0** | 328 |

The exact *share* falls, from 64% to 61%, only because degraded reads are now also checked for what they leave out. With sets in the
workload each checker needs its own store: 65% exact and 72% of changes caught before, 62% and 77% after. In the simulator the share went
from 67% to 59%, with harsher faults and 70% more retries, and the retries held to counting once went from 15% to 91%.

**One thing is looser, because the contract is.** A read may show a second copy until the attempts meet, even with no fault; the old
promise forbade that. With retries in the workload the old checker raised 3,212 false alarms in 20,000 histories, and of the changed
quantities in the rest it caught 12,476 to the new one's 12,272, of which 517 alone.

Flaws put in the toy, and in how many of 1,000 histories each was caught. The first group is on the same histories; in none did the old
checker catch what the new one missed.

| Flaw | Before | After |
|---|--:|--:|
| Confirms after one copy | 852 | 936 |
| A write replaces what its context never saw | 882 | 887 |
| Ignores tokens | 570 | 572 |
| Drops tombstones | 338 | 369 |
| Does not admit to being degraded | 252 | 252 |
| A write does not bury its ancestors | 67 | 79 |
| An old disk answers degraded reads | 0 | 229 |
| A page is empty | 0 | 166 |
| An old disk answers `HINCRBY` | 0 | 7 |
| *On the whole workload, where "before" is the old toy's* | | |
| A retry doubles | 96 | 444 |
| A twin survives the removal of the other | | 332 |
| Records never leave the nodes that saved them | | 146 |
| One twin is killed rather than merged | | 67 |
| Settles before its records are delivered | | 41 |
| Answers before the alias is stored | | 38 |
| A set keeps what it saw | | 345 |
| A set is a difference, as it used to be | | 264 |
| A set swallows a concurrent add | | 200 |
| Sets add up | | 106 |
| Concurrent sets are not listed | | 100 |
| The smallest set wins | | 81 |
| The losing set is dropped | | 60 |
| `HSET` of 0 is not stored | | 53 |
| A set's removal arrives without its value | | 14 |
| An abandoned `DEL` reads late | | 13 |
| The earliest text is shown | | 11 |

"A `set` needs its add to have arrived" (26 before) is gone with the sets that carried units.

On real processes, version 0.1 fails a one-minute run of pauses and splits with 65 anomalies, 60 doubles and 5 revivals, on carts that nobody sets and on objects. The new store passed three runs of 800,000 operations in all, two of them
through every trouble.

## Wrong guesses

- **That half a set had to be allowed.** A write repeats the dead dots of its context. So an add to one line could carry an unconfirmed
  set's removal, and not its value, to a replica where the line then vanished. The first version of the checker allowed for it, and so
  could hold a set to arriving whole only for a moment. The store was the right thing to change: it now passes on what a set ended only in
  the fields that it replaces, and the checker demands that.
- **That a replaced node was just a lost disk.** If it is cut off it runs on, and answers degraded reads from its own copy, which is its
  right. The new rule for degraded reads raised two false alarms in 8,000 seeds until replacement became a fault of its own.

## What it still cannot see

- Whether a stock `DEL` or `HDEL` removed *enough*. Its reply cannot say that its read was degraded.
- A negative `HINCRBY` or a negative value: no shopper sends one.
- On real processes, text and zeros in the final copies, since the owners' copies list only quantities. Reads cover them, and so does
  the simulator.
- More than 64 concurrent or unconfirmed sets of one line. Beyond that only its units are checked, until writes have replaced them.
- On real processes under load, much of "once settled": five seconds between faults are seldom enough. `--rest 14` is.
