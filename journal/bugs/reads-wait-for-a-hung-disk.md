---
topic: Hangs, crashes and refusals
summary: "a node passes its own disk over, and a hedge past another owner's is refunded."
---

# Reads waited for a disk that hung

*2027-01-05. Status: fixed.*

## How it showed

In the first run of the story `hung-reads` (seed 410201, at `a316d8b`), 44 of 960 carts had a request that got no answer in 10 s. Those that we read were all reads. No answer was wrong.

## Cause

A read asks the two nearest owners. An owner whose disk hangs still answers pings, so it stays the nearest. To ask the third owner is then a hedge, which the budget must pay for.
That earns an eighth of a hedge for each request, and a few more each second. The earlier tests made one read at a time, which it could afford.

## Fix

A node knows when its own disk is slow. It then asks itself last, and does not count on a question that it has already put to itself, so the third owner is asked for free (`ask_owners` in `coordinator/read/mod.rs`).
The same seed then had 9 findings, and 13 when it was run again to see who owned their keys. All 13 were through one hung node, of keys that the other owned.

Another node hears only that this one request will be late. Every owner says the same when all disks are merely overloaded, and that is what the budget is for. So it still pays for the hedge, but gets
more than the price back if the third owner answers without saying the same, as for a resend that made up for a loss. Such hedges multiply with each round trip for as long as that owner is well, and no longer.
With that, the same seed had no finding in 960 carts.

## Tests

- `a_burst_of_reads_does_not_wait_for_its_coordinators_hung_disk` fails without the fix. A draft of it took 8.8 s.
- `a_burst_of_reads_does_not_wait_for_another_owners_hung_disk` took 20 s, and now takes under one. Its planted bug is `no-hedge-past-a-slow-disk-is-refunded`.
- `reads_do_not_go_to_three_disks_when_all_are_slow`, with `a-hedge-past-a-slow-disk-is-free`. It counts 131 hedges and resends both before the fix and after it, and 300 if those hedges are free.
- `a_node_whose_reads_hang_goes_on_serving_its_clients` took 100 waiting requests as proof that its rows were cold, and reads no longer leave so many. It now first asks the node for its own copy of each object, and most may not come. To ask that of all was tried, but one was in memory.

## Cost

While a node's disk has kept a client's read waiting for 200 ms, its reads of rows that are not in its memory go to both other data centers.
Other nodes go on asking it, so their reads of its keys go to three owners and take a round trip more. The third owner gets the reads that it would get if the node were dead.

## Attempts that failed

On paper: count on no owner that has said that it will be late. With slow disks everywhere, each read would then go to three disks in place of two. To ask such an owner last would take a memory of
its disk in the model of its health, and a way to find that it has recovered. That was not built.

## Independent attack

The first part: the changed test had come to ask for readiness and the status before its 100 requests were waiting. It asks after them again. In three runs 99 objects were cold, and over 800 requests waited.

The refund: a separate check found no storm of hedges in 11 runs of 300 reads. With one hung disk, the reads took 0.5 s, against 19 s without the fix.
