---
topic: Carts and causality
summary: "contexts leave out what has ended on every owner's disk."
---

# A context leaves out what has ended on every owner

*2027-01-08. Status: current.*

**Decision.** If a read's copies are alike, and every owner is known to have that row on disk, its context leaves out the dead dots. Its read repair also turns what finished issuers had superseded into dead dots.
Each step is taken only for over 32 runs, so an ordinary cart pays nothing. `causal/spent.rs` has both.

## The problem

A row [never forgets an actor](shedding.md), and a context repeated the row. Each restart of a home so added 100 to 140 characters to the context of a busy cart of twenty lines, for good. Clients keep contexts in cookies and headers.

## Options

A context has dead dots so that its write ends them on a replica that missed their removal. Two owners' word is not enough to drop them: `a_context_keeps_the_dead_dots_that_one_owner_lacks` shows why.
Pulls already tell each owner how much of its log the others have on disk, and answers already carried that bit, for receipts. So no message changed.

| For superseded dots | |
|---|---|
| Leave them out too | A clear would then miss them, and the cleared cart would keep its items' names. Not built |
| Compress contexts | It hides regular patterns, and the growth stays. Not built |
| **Make them dead first** | The repair is a whole row, so no copy gets the end of a value without its successor. It is skipped while a merge or an old decrement could tell the difference |

## Measurements

Three real nodes, one run each. The figures are characters.

| Twenty lines | Before | After |
|---|--:|--:|
| Added to and cleared through 120 restarts, and read at rest | 12,156 | 622 |
| Only set, through 60 restarts, and read just after a write | 8,640 | 5,956 |

In the simulator, both kinds have the same size at rest after five restarts as after one.

## What is left

For a second or two after a write, and while any owner is away, a context still has every dead dot. That is the second figure, and a hot cart never rests. An owner could remember which dots were dead at an older commit, but
would have to tell each reader. Rows grow as before.

A hot cart that is starved still grows. At 5,000 writes a second on three shared cores, nine nodes ended with a context of 1,185 bytes after pauses and a cut, and 2,650 after three overloads, from 916.
Thirty nodes on those cores were overloaded throughout. Reads took over 3 s, the row passed 8 KiB while writes were in flight, and the context ended at 5,846 bytes. That was not traced.
[Unused dots](hot-rows.md) were later found to be most of such growth. Another guess: an issuer sorts a batch's adds by quantity, so one entry's dots lie in several runs of each lane, and each is a gap until its delta comes.
