---
topic: Saved data is lost, or a node is stuck
summary: "they share 64 hashes."
---

# After a revert, a pile with many issuers loses even its last put

*2027-01-06. Status: [fixed](../reverts-with-the-witness.md#puts-with-one-dot), and its last case [at level 13](../reverts-that-can-be-mended.md#a-put-in-a-pile). It needs a node that is [reverted together with its witness](revert-loses-a-write.md), and an object with over 128 siblings.*

## How it showed

The README said that a put in a pile could be lost "if dozens more followed it". A separate check of the causal rows showed with real processes that this holds only for a pile with one or two issuers. After nine restarts it took seven
later puts, and after 66 it took one. The saved put was missing from strict reads of every owner, and two rounds of repair left the data centers disagreeing. Nothing was lost without the revert.

## Cause

A pile [keeps 64 hashes](revert-loses-a-write.md#a-put-among-many-siblings), shared evenly among its lanes (`Row::bounding_hashes`). Each restart of an issuer adds a lane, and the row does not say which are still in use.
With over 64 lanes the smallest, such as a new actor's, get none, so a put loses its hash as it is stored.

## The attempt that failed

Each lane was given a least share, whatever the total. These are for a pile of 3,500 versions, in a test build on a shared machine:

| Least share | 10 lanes | 66 lanes |
|---|---|---|
| None, as now | 541 bytes, 10 µs to merge a put | 1,147 bytes, 33 µs |
| 1 | 541 bytes, 10 µs | 1,161 bytes, 34 µs |
| 32 | 2,333 bytes, 31 µs | 15,483 bytes, 187 µs |

A share of one passes the test, but keeps a put only until the next in its lane, so it would cure neither case that the check saw. A share of 32 would make "dozens" true. But then every restart adds 32 runs to every busy pile, with or without
a revert, and `a_pile_of_several_lanes_keeps_64_hashes_of_the_newest_of_each` fails. Neither was kept. Favouring the lanes that are in use would take a time in each label, which is a new format, and was not tried.

## Tests

`the_last_put_in_a_pile_of_many_lanes_is_kept` is expected to fail. So is `two_puts_with_one_dot_are_both_kept_among_many_later_siblings`, at the exact edge for one lane: it forgets 65 puts, and a test that passes forgets 64.
