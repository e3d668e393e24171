# What `set` means

*2027-01-04. Status: current. We also made a negative `HINCRBY` a `set` then, which was [a mistake](lowering.md).*

**Decision.** A `set` writes one dot that carries its value, and marks what it saw in that field as superseded. Concurrent sets are all
kept, and a read shows the largest. This replaces the part of [rows-and-lanes.md](rows-and-lanes.md) about lowering a line.

## The problem

In 0.1 a field held only units, one dot each. `set 5` from 3 added two units, and `set 2` killed one. That followed the contract of the time,
and it was wrong for a shop: a double click on "5" from 3 gave 7, and two `HSET tv 5` on a new line gave 10. Stock Redis clients resend by
themselves, so it took only one shopper. There was a second symptom. Whether "lower to 2" killed a unit or added two depended on how many the
context held, so an updated context, which also knows of other people's removals, could turn a lowering into an add.

The contract now says that concurrent sets never add up, that each is kept until a write that saw it replaces it, and that a field can hold
any bytes.

## Where the value goes

| Option | Why not |
|---|---|
| Keep units only, and derive a set's dots from its context and quantity, so that equal sets are one | 5 beside 2 still adds up, and it holds no bytes |
| A last-writer-wins register beside the units | A clock would decide what is *kept*; a remove could not take out one set and leave a concurrent one |
| The value in an entry of its own on disk, as an object's is | A second disk read for nearly every cart, for a value that is usually one byte |
| **The value in the row's table of labels** | Chosen |

A row already had a sorted table of item names, with each run of dots pointing into it. A label is now a name and a kind: units, or an
assignment with its value and timestamp. The merge did not change at all. Only `line.rs` knows that 5 beside 2 shows 5.

Two things followed. A context can no longer be the row itself, since values can be large, so it became a type of its own, from which only
ended dots can get back into a row. And since a context had to be built anyway, long names are hashed in it: a cart of 7,000 names of 1 KiB
had a context of over 9 MB, which no request could carry.

## A wrong guess: that a set could simply kill what it saw

That was the first version, and it passed every story. Rewriting the history checker for the new contract showed a case that it would have
had to excuse. Every delta repeats all the dead dots in its context, so that a remove also buries the ancestors of what it removes. So:

1. Three mugs are saved. `set 2` reaches one replica, and no other.
2. A shopper reads that replica, and then adds a pen. Her delta says "the three mugs are dead", and reaches every replica.
3. The others now show **no mugs at all**. If the first replica's disk is lost, that is for good.

In 0.1 the kill *was* the whole of a lowering, so spreading it did no harm. Now it is half of a write. The trouble is that a dead dot has no
field, so a delta cannot repeat only those of the fields that it touches. What we weighed:

| Option | Why not |
|---|---|
| Repeat no dead dots | A remove no longer buries ancestors (P4) |
| Put the values in contexts, and repeat those too | Every edit sends the whole cart |
| Have the read attribute a dead dot to a field, from the replica that still has it live | Not when the lagging replica never saw it, nor for a degraded read |
| Let each assignment list its ancestors | Grows with every set, or is inexact |
| **A fourth state: superseded, which remembers its field** | Chosen |

It is a third kind of label, sorted after the other two, so the merge is still "take the greater". A write repeats superseded dots only in the
fields that it replaces, and a remove or a clear makes them dead. A busy line's history would then be a run for each set, but busy lines
already get a lane to themselves, where it is one.

**What it costs.** In `a_hot_cart_stays_small` (200,000 writes to 20 lines through three actors, one in ten a set) the row peaks at 1,338 bytes
and 254 runs, and is flat. That test allowed four runs for each line and actor, and now allows five. A label that repeats a field takes one byte
for it. A client who never reads, and keeps setting a field that others also write, gathers a run in its own context for each write: giving it
the issuer's superseded dots would cure that, and would let it end a version that it never saw. One read resets it.

**What it does not cover.** A request with several changes, such as "remove the mug, add a pen", can still have its removal spread by a third
party before its add. That was so in 0.1 too. Filing the removed dots under the *other* field would hide it for two changes and not for three.
