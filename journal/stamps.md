---
topic: Carts and causality
summary: "each line says when it was made and which cart it joined, so expiry needs one row and the time."
---

# Lines carry their own times

*2027-01-08. Status: current. [A later entry](missed-deadlines.md) mends most of the lost adds that this one lists.*

**Decision.** Every live dot of a cart has a *stamp*: when it was made, and when the cart that it joined was born. A deadline takes a line if it saw that line, or if it was given to that cart and
the line was made before it passed. So what has expired depends on one row and the time. The owners' notes, sightings, pins, times of emptying, and the reads before removals and after degraded adds are gone.

## The problem

An add had no time, so four mechanisms stood in for one. Each kept a fact about a dot apart from that dot, and each could be lost, or arrive, without it. Nine tests were expected to fail:
[a dropped deadline came back](bugs/old-context-revives-a-deadline.md) and took new lines, and [lines outlived their carts](bugs/line-outlives-its-cart.md).
One deadline anywhere made every removal with a context read first. And `EXPIRE` needed a read for its clocks, so a shop's `HINCRBY` and `EXPIRE` were an edit, and held a turn at a hot cart.

## The rules

1. A write that was worked out from a read is stamped from that read. Any other is stamped by its home, which copies the birth of the latest cart that its copy shows, or begins one.
2. A home that does not vote, or seems cut off, leaves the birth unknown for a key that it has never seen. So does a merge's graft. A reader takes it from a line that was there.
3. A home goes by its own clock unless recent pongs outvote it. Each confirmation has the replica's clock too.
4. A replica whose copy doubts the write adds an outline of that copy. If the clocks or outlines contradict the stamp, the entry stores it again, amended, before it answers.
5. A clear ends the deadlines of its context, unless one has passed. If the outlines show that a write emptied the cart, a second round ends those that are left running.
6. A saved expiry names its lines, but not one that is amended. A retry repeats its first attempt's stamp.
7. A replica keeps three stamps for each line: the first, the last, and one for all between.
8. A plain `EXPIRE`, alone or after adds, is worked out by the home if it only lengthens a live cart's life, two machines bear out the time, and no holder is in reach. If an outline contradicts it, it is run again as an edit.

Eight of the nine tests now pass, and so do two others: an emptied cart leaves at most 40 bytes, and a line whose dots have collided still expires.

## Options

**Generations alone** lose data: a node that has not heard of a deadline adds to the old generation after it has passed.

**A bit of doubt, and then a read.** That takes a third round, a timer, and a rule for a read that fails. An outline in the confirmation takes none, and is sent only in doubt.

**Check the clock only afterwards.** That is enough for a stamp. A deadline from a slow clock, though, is early from its first round on, and for good if its entry crashes. Hence the pongs.

**An add that copies a birth which is about to be amended.** A model of five nodes had overlapped only reads with writes. With a second add between a first one's rounds, the second kept the old birth and was lost to a deadline that had raced with a checkout.
So an amendment heeds no later write of the same birth, and ends the emptied cart's deadlines. Of 2,000 histories in which an owner misses every request and three adds in ten overlap so, 50 still differ from Redis: 48 keep a line too long, and 2 lose one.

**Doubt every birth, even with no deadline in sight.** In the model that saves an add in 5 of 2,000 histories with cuts. It would give a second round to any add that races with a checkout, in clusters that have no deadlines, so it was not built.

**Let no client's clear end a deadline**, and leave that to the second round. The history checker refused it at once: a clear that has seen a deadline drops it, even if it leaves a line. A context now says when its deadline passes, so the usual checkout takes one round.

## Old rows

A dot with no stamp expires only if a deadline names it, as the last `EXPIRE` of most carts does. For the others, each node runs the old reader once as it opens its disk, with its own notes, and stamps the lines so that they fare as they would have.
A merge keeps the later stamp, so a line stays unless each owner that has it noted it in time.

13,437 random rows of the old code, half of them merged across a cut, were compared then and after every deadline. Apart from 179 with two equal strings of one millisecond, which were set aside, all have the same contents.
23 now show a deadline that the old reader hid and then applied.

## What it costs

A cart's first stamp takes about 11 bytes, and each further one 2 to 6. Three for each *run*, encoded in the order of the dots, took a hot cart with 156 runs to 2,627 bytes, against a limit of 1,024. So they are kept, and encoded, by line.

One answer is worse. An add beside a line that its side still shows, under a deadline that its side shows, expires with that deadline, even if the other side emptied the cart without seeing it. It used to stay. On Redis it would expire too, had it come first.

## One clock

A write to one node has no second clock to amend its stamp. Seed 4000000000252 lost such an add: its node's clock was 42 s behind, so it was stamped with the last agreed time, which was before the deadline.
A node now counts on from that time, which saves the add on a node that is cut off. The seed still fails. Its node takes 16 ms an event, and we suppose that the pongs it agrees by are seconds old. The owners' notes had kept such an add.

## Wrong guesses

- That a replica can tell an emptied cart after it has merged the write. A set of the only line looks the same then. It must look before.
- That a replica with no deadline has nothing to doubt. Just after a heal, only the home has the renewal, and only the others have the checkout.
