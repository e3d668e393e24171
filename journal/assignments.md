---
topic: Carts and causality
summary: "concurrent sets are all kept and the largest is shown, where they used to add up."
---

# What `set` means

*2027-01-04. Status: current. It replaces what [rows and lanes](rows-and-lanes.md) said about `set`. We also made a
negative `HINCRBY` a `set` at this time, which was [a mistake](lowering.md).*

**Decision.** A `set` writes one [dot](words.md#causality) that carries its value, which we call an
*assignment*. It marks the dots that it saw in that field as *superseded*, a state between live and dead that remembers
its field. Concurrent sets are all kept, and a read shows the largest.

## The problem

In version 0.1 a field held only units, with one dot for each. `set 5` on a line of 3 added two units, and `set 2`
removed one. That followed the contract of the time, and it was wrong for a shop. A double click on "5" from 3 gave 7,
and sending `HSET tv 5` twice on a new line gave 10. Stock Redis clients resend commands by themselves, so one shopper
was enough to cause it.

There was a second symptom. Whether "set to 2" removed a unit or added two depended on how many units the context held.
An updated context also knows about other people's removals, so it could turn a lowering into an add.

[The contract](starting-design.md#3-what-is-stored) now says that concurrent sets never add up, that each is kept until a
write that saw it replaces it, and that a field can hold any bytes.

## Where the value goes

| Option | Verdict |
|---|---|
| Keep only units, and derive a set's dots from its context and quantity, so that equal sets coincide | Concurrent sets of 5 and 2 would still add up, and a field could not hold bytes. |
| A last-writer-wins register beside the units | A clock would decide what is *kept*, and a remove could not take out one set while leaving a concurrent one. |
| A separate disk entry for the value, as for objects | Nearly every cart would need a second disk read, for a value that is usually one byte. |
| **The value in the row's table of labels** | Chosen. |

A row already had a sorted table of item names, which each run of dots pointed into. Each entry of that table, a
*label*, now has a name and a kind: either added units, or an assignment with its value and timestamp. The merge did not
change at all. Only `line.rs` knows that concurrent values of 5 and 2 show as 5.

Two changes followed. A context can no longer be the row itself, since values can be large. So it became a type of its
own, from which only removed dots can get back into a row. And since a context now had to be built anyway, long names
are hashed in it. Before that, a cart of 7,000 names of 1 KiB had a context of over 9 MB, which no request could carry.

## Wrong guess: that a set could simply mark what it saw as dead

That was our first version, and it passed every hand-written test. While rewriting [the history
checker](history-checker.md) for the new contract, we found a case that the checker would have had to excuse. Every
delta repeats all the dead dots in its context, so that a remove also removes the ancestors of what it saw. So this
could happen:

1. Three mugs are saved. A `set 2` then reaches one replica, and no other.
2. A shopper reads that replica, and adds a pen. Her delta says that the three mugs are dead, and it reaches every
   replica.
3. The other replicas now show **no mugs at all**. If the first replica's disk is lost, that is permanent.

In version 0.1, removing dots was the whole of a lowering, so spreading the removal did no harm. Now it is half of a
write. A dead dot does not record its field, so a delta cannot repeat only the dead dots of the fields that it touches.

| Option | Verdict |
|---|---|
| Repeat no dead dots | A remove would no longer remove ancestors, which breaks P4. |
| Put the values in contexts, and repeat those too | Every edit would send the whole cart. |
| Have the read find a dead dot's field, from a replica that still has it live | That fails when the lagging replica never saw the dot, and for a degraded read. |
| Let each assignment list its ancestors | The list either grows with every set, or is inexact. |
| **A fourth state, superseded, which remembers its field** | Chosen. |

Superseded is a third kind of label that sorts after the other two, so the merge is still "take the greater". A write
repeats superseded dots only in the fields that it replaces, and a remove or a clear makes them dead. A busy line's
history could have cost a run for each set, but a busy line already has a lane to itself, where its history is a single
run.

## What it costs

The test `a_hot_cart_stays_small` makes 200,000 writes to 20 lines through three actors, of which one in ten is a set.
The row peaks at 1,338 bytes and 254 runs, and stays flat. That test used to allow four runs for each line and actor,
and now allows five. A label that repeats the previous label's field takes one byte to say so.

A client that never reads, and keeps setting a field that others also write, gains a run in its own context with each
write. One read resets that. Giving the client the issuer's superseded dots would prevent the growth, but would let it
replace a version that it never saw.

## What is left

*This has [since been fixed](bugs/request-seen-in-part.md), in another way.*

A request with several changes, such as "remove the mug, add a pen", can still have its removal spread by another client
ahead of its add. That was so in version 0.1 too. Filing the removed dots under the *other* field would hide the problem
for two changes, but not for three.

One fix does work for any number of changes. A request that both removes and adds could leave the removed dots
*superseded* instead of dead, so that only a write to the same field would repeat them. We did not build it, because each
such removal would leave its field's name in the row until that field was removed again or the cart was cleared. A client
that always swaps one item for another, or clears and refills in one request, would grow its cart's metadata without
bound, which the contract forbids. The contract does not forbid the present behaviour: a read that must reflect a saved
request reflects all of it, and nothing that was saved is lost.
