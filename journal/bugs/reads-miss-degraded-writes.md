---
topic: Wrong answers
---

# A read can miss a degraded write

*2027-01-05. Status: fixed.*

## How it showed

A write that was saved as degraded is missing from reads until it has been handed off, although every node is in reach, and even from `strict` reads.
That was seen for 5 s after a cut of 10 s, and for 45 s after an overload. Slow owners are enough. A `DEL` or `HSET` that builds on such a read leaves
the old line for good, and `HINCRBY` answers too little.

## Cause

A read asked the nearest R owners, and no fallback. Nothing told it that a write was on fewer than W owners, and hints go at a fixed pace.

## Fix

The owners keep a **mark** for such a write, with its dots and the fallbacks that hold it (`protocol/src/marks/`). A read that has not found a mark's dots
asks its holders, and so does a listing. If a holder is down, or has just started and may have lost its disk, the read hears every owner instead.

The write's coordinator takes the mark to the owners before it answers, and they pass it on to those that it could not reach. If it reached none, the
holders go on trying. Only a holder's own word ends its part in a mark, once it has handed the partition to W owners. Nothing is stored: catching up
brings marks, holders remind the owners, and a holder that restarts has its partitions marked whole. So has a node whose table is full.

An owner that was unreachable and is back is asked by every read, until it says that it has passed on its marks. An add whose replicas lack a marked write, or that
went past slow owners, reads the line for its answer, and gives no quantity if that takes over half a second.

A holder that has been unreachable for 2.5 s is passed over, and the read is not degraded for that. Otherwise a data center that was cut off twice would
stop the Redis reads of the other two. That is [the case that no store can avoid](../../docs/impossible.md).

## Tests

`testing/sim/tests/traps/marks.rs` has the stories. The first two were expected to fail until now:

- `a_strict_read_after_a_heal_finds_a_degraded_write_that_one_owner_has`
- `a_strict_read_of_every_owner_finds_a_degraded_write_that_only_fallbacks_have`

The checker now holds every read to a degraded write, from 2 s after the last cut or slow link, while fewer than W nodes are away. It used to excuse them all.

## Cost

- A healthy read or write sends no more messages, and three to four more bytes in each.
- A degraded write waits for one more round trip to the owners that lack it. If they are silent it waits until it is 1.2 s old, in the first 1.6 s of a cut.
- For 0.8 s after a change of ring a degraded write waits, so that no previous owner still votes when it is answered. That goes by time: one that is cut off from the news can still miss it.
- A read that lacks a marked write takes one more round trip, until read repair has mended its owner.
- Up to 256 keys in a partition, and a megabyte on a node, have marks of their own. After a longer outage every read of a partition asks its holders, until they have handed it off.
- The protocol between nodes has four more messages.

## Attempts that failed

- **Marks on whole partitions, with no dots.** Every story passed. But after a data center's rejoin nearly every read asked two fallbacks, which made 3.5 times
  the usual packets where the limit is 2, and slow disks everywhere made 11 times, and the cluster did not recover. Marking keys would hardly have helped, since
  the keys that are read are those that were written. With the dots, a read can see that an owner has the write already.
- **Waiting only 150 ms for the owners to take a mark.** When one data center's links became 900 ms slow, the other two answered strict reads before the mark came.
- **Going by the coordinator's ring alone.** Random search found a coordinator that had not heard of a join, and marked the previous owners. A replica now says whether it
  takes itself for an owner, and one that does not tells the owners that it believes in.
- **Leaving a rejoin to the marks alone.** Reads in the first tenths of a second after every node was in reach still missed 5 of 166 carts.
- **Asking an owner again at once for as long as it took.** Random search found a coordinator that had stopped voting, and went on asking itself without end.
- **Asking an owner to pass a mark on each time that the write was looked at.** A coordinator that was that owner, and whose write was waiting for the news of a ring, answered itself
  without end. `two_thousand_seeds_keep_the_promises_and_reach_the_rare_paths` never finished.
- We did not try making each read wait for every owner. It finds nothing that only fallbacks have, and one slow node would hold up all the reads of its keys.

## Independent attack

- **A strict read missed a write whose owners caught up while it waited.** It took an owner's marks only from its first reply, which had none. It now takes them again whenever that
  owner has become fitter. `a_read_heeds_the_marks_of_owners_that_catch_up_while_it_waits` failed before that.
- Syncs carry marks from owner to owner, but did not keep them alive: `marks_go_while_the_owners_are_busy_under_leases`.
- The recorder's story `degraded` found no wrong answer in 2,237 uses of a degraded write.
- By reading: while a holder is dead and not removed, its marks stand. If one is on a whole partition, each read there waits for every owner that is up.
