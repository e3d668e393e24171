---
topic: Carts and causality
summary: "replicas that meet two attempts at one write make them count once."
---

# Applying a retried write once, by merging its attempts afterwards

*2027-01-04. Status: current for twins and aliases. [Receipts](receipts.md) have replaced the delivery of records. It replaces [agreeing on the dots first](idempotency.md). Aliases [now pair dot with
dot](lowering.md#aliases-pair-dot-with-dot).*

**Decision.** A write with an idempotency key is stored at once, together with a *record* of its key and
[dots](words.md#causality). Every record is made to reach a majority of the key's owners, so the records of
any two attempts meet on some replica. If the attempts have different dots they are *twins*, and that replica makes
their dots *aliases*, which count once and are removed together.

The rules are at the top of `protocol/src/idempotency.rs`.

## The problem

In version 0.1, the attempts at one write claimed their dots on a majority of owners before storing anything. With no
majority in reach, an attempt had to go ahead anyway, because a write is never refused, and it could then count twice
for good. We had documented that as an exception for network splits. But to a coordinator on a congested network, the
owners often *seem* out of reach. At 600 nodes, our own checker found 4 and 25 doubled or revived items in two runs.
Across a real split, 20 retries of 20 doubled. Also, each retry that adopted another attempt's dots left its own as a
gap, so a hot cart's context grew with every retry.

No agreement beforehand can work when the attempts can reach no node in common. So the cure has to come afterwards.

## What to do with two copies

Deleting one copy is unsafe. A shopper who saw only that copy may be removing it at the same moment, and the other copy
would then bring her item back. So both twins stay, and the row records that they are aliases. The alias is dropped once
both have been removed or replaced.

Version 0.1 had a second obstacle: a `set` could remove part of an add. [The new meaning of `set`](assignments.md) took
that away, until [lowering](lowering.md) brought it back.

An alias costs a few bytes for as long as its line is neither set nor removed, so twins must be rare. They are, because
an issuer that has the first attempt's record gives a retry the same dots, and the nearest owner nearly always has that
record.

## How the records meet

We weighed these on paper, and built and model-checked the last.

| Option | Verdict |
|---|---|
| Tag the dots in the row with their idempotency key | Dead dots would have to keep their tags for hours, so a hot cart would grow with its writes. |
| Keep the claims, and make aliases only for attempts that went ahead without a majority | That is two mechanisms, and still a second round trip for every keyed write. |
| Send each record wherever its dots go: with hints, repair and moves | A sender does not know which dots its peer lacks. And a 20-minute outage leaves 2.4 billion records, against 80 million rows. |
| Hold each record until *all* owners have it, like a hint | That is the same 2.4 billion. |
| **Hold a record until a majority has it, and deliver it to all owners only if that fails** | Chosen. |

Any two majorities overlap. So the large side of a split replays nothing, and the small side replays only its own keyed
writes. A replica logs every record that it stores, and strikes it from the log when the coordinator says that the
record is *safe*, meaning on enough owners. If the coordinator dies first, the replica delivers the record itself. That
is what finds a first attempt that exists on only one disk.

A keyed write now takes one round trip instead of two, and six messages between three owners instead of eight.

## Four rules that the first sketch lacked

1. **A majority is not enough after a wipe.** Suppose that the first attempt is on A and B. B is wiped, and catches up
   on rows but not on records. The retry is on B and C. Both were on a majority, yet they never meet. Fetching three
   hours of records at every restart would be far too much. Instead, an owner counts towards a majority only after it
   has been ready for 65 minutes, which is longer than an attempt can be late. Until then a record needs all N owners,
   or else it is delivered. The price is that an outage within an hour of another owner's restart causes that
   partition's records to be replayed.

   At first a new cluster paid that price for its whole first hour, and a data center's rejoin sent 4.2 to 4.5 times
   what had changed, against a target of 3. But a node that finds a partition empty when it catches up cannot have
   forgotten anything, so it now counts at once, which gave 2.55. That holds only if a majority's reports arrive within
   two seconds of each other, so later ones do not count.
2. **A majority is not enough for a write at W = 3.** One simulator run in 384,000 saved an add on two owners and a
   fallback, called its record safe, and wiped both owners. The fallback handed on the dots but not the record. A record
   is now safe only when W or more owners have it.
3. **Owners change.** Growing from three nodes to six gives one partition in eight entirely new owners. So an owner that
   gives up a partition delivers all its records.
4. **Dots must not be visible before their record is on disk.** Otherwise a reader removes the item, a power cut erases
   the only record, and the retry brings the item back. We first meant to hold back every message that carries such a
   row. That would have touched five places in the code, and slowed reads of a hot cart. Merging the dots one fsync
   after the record touches one place.

The model in `idempotency/model.rs` had two twins, three owners and a fallback, one removal, and one wipe or change of
every owner. It found no wrong cart in any of its 363,338 states, and found one whenever any of six rules was dropped.
We wrote it after the code, and it found nothing new. Five of those rules also have a simulator test and a planted bug.
Only the model checks the sixth, that a record with twins is delivered even when it is safe.

## Twins on different pages

An object is read in pages, and twin versions may fall on different pages. Our first rule was to show the twin with the
lowest dot, and five simulator runs in 320,000 broke it in the same way. Page 1 is read. The retry's twin then arrives,
and sorts into page 1. Page 2 now hides the saved version, as a duplicate of one that was never shown. Preferring the
highest dot fails the other way round, when page 2's replicas lack that twin. No rule that sees only the row can be
right, so the cursor now carries the twins of the versions already shown (`causal/src/pages.rs`).

## New owners vote before they have the records

*Added 2027-01-05, and [since fixed](bugs/retry-counts-twice.md): they now wait.* On 24 real nodes, a retried add showed for 0.4 s after its first attempt had been removed, in reads that were not
degraded. Three mirrors had joined, which gives some partitions entirely new owners. We infer that these had fetched the rows and were voting, while
the previous owners were still delivering the records, so that the retry found no record and took new dots. The story
`a_retry_that_reaches_new_owners_before_the_records_do_is_removed_when_they_come` repeats this. It shows that the attempts
have met nowhere while the second copy shows, which is the case that the contract allows, and that the copy is gone a second after the
records may pass.

A new owner could wait for the records before it votes. But a busy node has hours of them, which by arithmetic take half an hour to hand on, and a
partition whose owners had all changed would serve only degraded reads for that long. Fetching only the last two minutes' records would not close the gap
either, since an attempt may wait in a paused node for an hour. So we left it.

## Wrong guesses

- **That an owner could count after three minutes of being ready**, since a client may retry for only two. But an
  attempt can sit in a paused node's socket for the whole hour, and looks new when the node wakes. A test with such a
  pause doubled the item for good.
- **That the extra bytes in a new cluster's rejoin were deliveries to owners that already had the records.** Those
  deliveries finish before the rejoin begins.
- **That twins could be merged into their row one at a time.** The cost grew with the square of their number, so the
  twins in one message are now merged together.

## What it costs, and what is left

- A record is kept for 190 to 380 minutes, at about 90 bytes before compression. By arithmetic, a node whose 10,000
  stores a second all had keys would hold 10 to 20 GB of records.
- **Twins make a row grow, which misses our goal of bounded metadata.** It takes no fault: a client that races each add
  through two data centers makes a twin of each, and 1,500 such adds to one line left a row of 34,663 bytes. Encoding
  each alias relative to the one before cut that to 3 bytes a twin. The cost lasts until the line is set or removed, and
  never appears in a context.

  We see no way to remove it. A context is exact at any age, so one that saw either twin must still remove the other,
  and when attempts arrive in different orders the pairing takes that much information. Folding old twins into fresh
  units would revive them for a shopper who is removing them. Using one issuer for all of a key's keyed writes would
  work. But two data centers of three would then pay a second round trip on every such write, and it would still fail in
  a split.
- Rows and records travel separately ([no longer](bugs/retry-counts-twice.md)). After a split, a read can bring one twin's dots to a replica before its record
  arrives, and both copies show until it does. Records are delivered before any other background work, and a node that
  still has some to deliver is not `settled`. That excludes records whose coordinator has not yet said whether they are
  safe, since under load there are always some. If the coordinator has died, that wait is at most three seconds.
- An undelivered record expires with the rest. Until then the log grows with every keyed write that is not safe, as
  hints do.
- An owner that gives up a partition sends hours of records to all N owners, although only the new owner needs them.
  [That has since changed](records-in-a-leave.md).
- Reusing an idempotency key for a different write used to be error 422 in every case. Now it is an error only if the
  first write has reached the issuer. Otherwise both writes are applied, once each.

## Two other ways in which a row grew with its writes

**A fallback took a new actor at every handoff**, since its row was its only record of which dots it had issued. For a
coordinator that was cut off from the owners, that meant a new actor for nearly every write. A fallback now remembers
what it has issued, in the bounded table that already tracked dots in flight.

**Unused dots that were returned to their issuer waited for the same line's next add**, and left a permanent gap if none
came. They now wait one second for a write that needs exactly those dots, and are then declared dead. Declaring them
dead at once would be simpler, but would split a busy line's run every time that an issuer was slow.
