---
topic: Testing
summary: "clients' answers are judged by bounds on each quantity, with no knowledge of the store's code."
---

# Checking histories without looking inside the store

*2027-01-04. Status: current. The checker has had two versions, and this entry covers both.*

**Decision.** The history checker judges only what clients sent and received, and shares no code with the store. For
each line of a cart it computes the least and the most that a read may show, and lets earlier reads tighten those
bounds. It follows the values that sets leave one by one. A retried write may show a second copy only until something
proves that its attempts have met.

## The problem

[The promises](starting-design.md#2-the-promises) are about causality, which the store tracks with
[dots](words.md#causality). A checker that decoded the store's contexts would inherit any mistake in them. So
it has to judge from quantities and values alone. It must raise no false alarm in a million simulated histories, and
still notice one unit missing from a busy line.

The first version was written for version 0.1. The contract then changed in two ways: a line now shows [its largest
concurrent set](assignments.md) plus the adds that no set saw, and a retry with an idempotency key [counts
once](twins.md) through anything but lost disks. The first checker would have called the new store wrong. It also
excused a doubled retry after a split, two crashes, a failing disk or a ring change, which covered 85% of the
simulator's retries. The danger in rewriting a checker is that the new one passes because it is slacker, so we [measured
that](#is-the-second-version-as-strict-as-the-first).

## Added units

We weighed these on paper, and built only the last.

| Option | Verdict |
|---|---|
| Search for an order of events that explains the history, as linearizability checkers do | That takes exponential time, and there is no single order to find, since both sides of a split are right. |
| Only ever add unique items, and compare sets of items | Exact, but it never tests `set`, or a remove concurrent with an add of the same item, which is where cart stores go wrong. |
| Require at least the saved adds less all removals, and at most all adds less the largest removal | Sound, but the two bounds drift apart with every overlap, and after a few seconds anything passes. |
| **Count the units seen and the units dead, and let reads tighten the bounds** | Chosen. |

An object's value is treated as a line of a cart, so one piece of arithmetic (`testing/checker/src/line.rs`) serves
both. For a unique item the two bounds simply meet. Three facts keep the bounds tight on a line that many clients share:

- A removal removes all that its context saw. That includes every add that the preceding read was obliged to reflect,
  whether live or dead, so the latest removal alone gives the upper bound.
- A read that is not degraded reveals how far earlier removals overlapped. One such read at a quiet moment makes the
  line exact again.
- Adds that started after the last context was taken cannot have been removed, whatever happened before.

## Sets

| Option | Verdict |
|---|---|
| Count a set as that many units, with slack for the hidden ones | The slack would allow exactly the bug that the contract forbids: two sets of 5 would pass as 10. |
| Bound the largest value and the units separately, and add the bounds | While `set 5` is in flight on a line of 3, anything from 0 to 8 would pass. The first checker allowed only 3 to 5. |
| Keep every possible state that explains the reads so far | Exact, but exponential in the number of unconfirmed writes, which never resolve. |
| **Try each possible value as the largest, and work out what follows** | Chosen, and the only one built. If 5 is live, its set has arrived and what it saw is dead. If not, the set has removed nothing. So only 3 and 5 pass. |

A native read that lists `concurrent` values reveals the whole line, and one that lists none proves that there is at
most one value. Of concurrent text values the latest must be shown, which is checked only when the recorder knows the
error of the nodes' clocks.

## Retries

A read may show a retry's second copy until the two attempts have met on one replica, but no client can see them meet.
Three things prove that they have, and each constrains different reads.

| Proof that the attempts have met | Reads that must then show one copy |
|---|---|
| Both were saved, not degraded, on quorums that share an owner, with no disk lost and no ring change in between | Reads whose quorum overlaps that of the later attempt, or of the smaller quorum if the attempts overlapped in time |
| Every node reported itself settled after both attempts had come to rest | Majority reads, and also degraded reads if all owners were known to agree |
| The run is over | Every owner's final copy |

An abandoned attempt has come to rest only after its coordinator has had W prompt nodes in reach for five seconds. A
write's units count once, and are dead as soon as *any* copy is removed. Permitted extra copies are added on top, whole.
So a remove that saw one copy must remove both, and a remove that saw two is not credited with removing twice as much. A
double may be permanent only after a retry that was over two minutes late, an hour of faults, or the loss of every disk
that may hold an attempt's record (one disk if the attempt was never confirmed, and W if it was).

## Four more checks

- **Slowness** is a fault of its own kind. It excuses a late answer, but never a refusal. The one exception is the first
  8.8 s after a node comes back behind a slow link, when no news of it need have arrived.
- **What every owner had** must appear even in degraded reads, and limits the quantity that `HINCRBY` may report. That
  covers writes at W = N and writes from before the cluster was known to agree, until two disks are lost or the ring
  changes.
- **`DEL`, `HDEL` and `HSET`** may replace anything written up to a second after their client hung up, and nothing
  later, [whatever held the command up](bugs/abandoned-command.md).
- **A page** of an object that has another page after it is never empty.

## Is the checker right?

`testing/checker/tests/model` runs the checker against a toy store. The toy keeps every unit in a plain set, and takes
every liberty that the promises allow: unconfirmed writes that come and go, updated contexts that learn of other
removals, pages, permitted doubles and wiped disks. The first version raised no alarm in 600,000 histories
(`SEEDS=600000`), in which 65% of 68 million quantities had only one right answer. The second raised none in 400,000,
with sets, retries and Redis commands added to the toy. The first version built and checked a million operations on one
key in under five seconds, on a shared machine.

We then put flaws into the toy, one at a time, and counted in how many of 1,000 short histories each was caught.

| Flaw | First version, on its own toy | First version, on the common histories | Second version |
|---|--:|--:|--:|
| *Flaws that mean the same under both contracts* | | | |
| Confirms after one copy | 867 | 852 | 936 |
| A write replaces what its context never saw | 883 | 882 | 887 |
| Ignores session tokens | 544 | 570 | 572 |
| Drops tombstones | 350 | 338 | 369 |
| Does not admit to being degraded | 310 | 252 | 252 |
| A write does not remove its context's ancestors | 72 | 67 | 79 |
| An old disk answers degraded reads | | 0 | 229 |
| A page is empty | | 0 | 166 |
| An old disk answers `HINCRBY` | | 0 | 7 |
| *Flaws in sets and retries* | | | |
| A `set` needs its add to have arrived (old contract only) | 26 | | |
| A retry doubles | 96 | | 444 |
| One attempt survives the removal of the other | | | 332 |
| Idempotency records never leave the nodes that saved them | | | 146 |
| One attempt is deleted instead of merged | | | 67 |
| A node settles before its records are delivered | | | 41 |
| A retry is answered before its alias is stored | | | 38 |
| A set keeps what it saw | | | 345 |
| A set is applied as a difference, as it used to be | | | 264 |
| A set swallows a concurrent add | | | 200 |
| Sets add up | | | 106 |
| Concurrent sets are not listed | | | 100 |
| The smallest set wins | | | 81 |
| The losing set is dropped | | | 60 |
| `HSET` of 0 is not stored | | | 53 |
| A set's removal arrives without its value | | | 14 |
| An abandoned `DEL` runs late | | | 13 |
| The earliest text is shown | | | 11 |

In the first group both versions judged the same histories, and the first version never caught a flaw that the second
missed.

On real processes, the second version fails Cartwheel 0.1 in a one-minute run of pauses and splits, with 65 anomalies
(60 doubles and 5 revivals) on objects and on carts that nobody sets. The fixed store passed three runs of 800,000
operations in all, two of them through every kind of fault.

## Is the second version as strict as the first?

The two contracts agree about adds, removes, clears and objects. So both versions judged the same 20,000 histories of
those operations, and then the same histories with one quantity in one read changed by one.

| | First (`71258fb`) | Second |
|---|--:|--:|
| False alarms | 0 | 0 |
| Quantities checked | 2,647,580 | 2,965,790 |
| Quantities with only one right answer | 1,697,898 | 1,809,744 |
| Changed quantities caught | 14,638 | 14,966 |
| Of those, missed by the other version | **0** | 328 |

The *share* of exact checks falls from 64% to 61%, but only because degraded reads are now also checked for what they
leave out. With sets in the workload, each version needs its own toy store. The first then checks 65% of quantities
exactly and catches 72% of changes, and the second 62% and 77%. In the simulator the exact share fell from 67% to 59%,
with harsher faults and 70% more retries, while the share of retries required to count once rose from 15% to 91%.

**One check is looser, because the contract is.** A read may show a second copy until the attempts meet, even with no
fault, and the old promise forbade that. With retries in the workload, the first version raised 3,212 false alarms in
20,000 histories. In the remaining histories it caught 12,476 changed quantities to the second version's 12,272, and 517
of them were caught only by the first.

## Wrong guesses

- **That the checker could learn from every read.** It then believed wrong reads too, so one stale read made the next,
  correct read look like a revival. It no longer learns from a line once it has reported it.
- **That a fault schedule could lose any disks.** P1 covers a write only while one of its W nodes survives, and a client
  cannot know which nodes those were. Once W different disks are lost, every earlier write is excused and the run checks
  almost nothing. So the schedule wipes, rolls back, damages and finally removes the *same* node, and each verdict
  counts the writes that were excused.
- **That half of a set had to be allowed.** A write repeats the dead dots of its context. So an add to one line could
  carry an unconfirmed set's removal, without its new value, to a replica where the line then vanished. Our first draft
  allowed for that. But the store was the right thing to change: [it now passes on what a set replaced](assignments.md)
  only in the fields that the write itself replaces, and the checker demands this.
- **That a replaced node is just a lost disk.** If it is cut off it keeps running, and may rightly answer degraded reads
  from its own copy. The new rule for degraded reads raised two false alarms in 8,000 simulator runs, until we made
  replacement a fault of its own kind.

## What it cannot see

- Which nodes answered a degraded read. Such a read is checked for inventing or doubling units, for showing a version
  beside its own successor, and for omitting what every owner had. It may omit anything else.
- Whether a missing write was lost or wrongly replaced. The anomaly is certain, but its name is a guess.
- Whether a write was fsynced. `kill -9` leaves the page cache intact, so that takes the simulator or a power cut.
- Whether a Redis `DEL` or `HDEL` removed *enough*, since its reply cannot say that its read was degraded.
- A number below zero, or what a lowering left if it got no answer. [Lowering](lowering.md#how-it-is-checked) was added later.
- On real processes, text and zeros in the owners' final copies, which list only quantities. Reads cover those, and so
  does the simulator.
- More than 64 concurrent or unconfirmed sets of one line. Beyond that only the line's units are checked, until later
  writes replace the sets.
- On real processes under load, most of what depends on the cluster having settled. The default five seconds between
  faults are seldom enough for that, and `--rest 14` is.
