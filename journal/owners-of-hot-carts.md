---
topic: Speed and scale
summary: "a hot cart's owner did work for each request that grew with the row, and the row grew with the backlog. Sharing that work doubled what an overloaded cart takes, and saved a fifth of its owner's time at the cap."
---

# The owners of hot carts

*2027-01-10. Status: current.*

**Decision.** What is linear in a hot cart's row is done once for each batch, ballot or version of the row, and not for each request. The longer the row, the fewer its ballots. A connection reads for its whole turn, so that long edits get as much of it as short reads do.

## The problem

An owner that fell behind stayed behind. Shoppers remove only lines that they have read, so a late cart has more lines: 100 to 600 with 16,000 requests in flight. Its contexts then have 10,000 to 16,000 characters. One holiday cart took 90,000 requests a second with 4,000 in flight, and 38,000 with 16,000.

A cart whose lines are fixed has no such loop. With 20 lines it took 110,000, 265,000 and 393,000 a second with 4,000, 16,000 and 48,000 in flight. So batching worked, and what had to go was work for each line.

All figures are from three nodes of one core each on a shared machine, unless another number is given. The builds had no compiler profile.

## What changed

| What was found | Change |
|---|---|
| A reply too long to be kept was rendered and signed for each reader: 23% of the owner's time | A second shelf keeps 16 replies of up to 256 KiB (`api/rendered.rs`) |
| A write's belief named a line that a busy cart had often lost by then. Replicas doubted it, and had it reviewed: 6% | In a row of over 32 runs, it names the latest line (`Belief::of`) |
| Each add of a batch checked the whole row for a sum: 2.6% | One check for the batch |
| Each of a batch's rows applied its burials to the whole row | `Row::merge_batch` applies them once, last |
| Operations on sets of dots, the meeting of two contexts, and a convoy's tally took more than linear time | Each is one pass |
| Each ballot had a long row compared, sent, decoded and rendered | A key with four readers or more waits 400 ns for each byte of its row between ballots, if that comes to 1.5 ms, and at most 24 ms (`coordinator/spacing.rs`). No read that a write waits for is held |
| A row that wavered around 8 KiB lost its size hint, and 1,450 reads a second were made twice | The hint fades slowly, and lasts down to 6 KiB |
| A Redis connection read 16 KiB a turn: hundreds of reads, or one edit with a long context. So removals starved, and the cart grew | It reads until its turn of 0.5 ms is over, and keeps an output buffer of up to 2 MiB |
| A node let work gather only if its own clients kept it busy. An owner that served a crowd through relays synced for every few writes | Its peers' work counts too (`Rhythm`) |

The same runs found [a connection that blocked the door](bugs/a-looking-connection-blocked-the-door.md).

## What it gained

| Workload | Before | After |
|---|---|---|
| One holiday cart, 4,000 in flight, thousands a second in three alternating runs | 88, 89, 92 | 122, 114, 102 |
| The same with 16,000 in flight | 39, 35, 40 | 80, 71, 69 |
| The same on the cut-off side | 15 to 27 | 22 to 32 |
| That cart at the cap, 17,500 a second: owner's share of a core, and read p99 | 0.49, 46 ms | 0.38, 24 ms |
| 20 fixed lines, with 4,000, 16,000 and 48,000 in flight | 110, 265, 393 | 111, 289, 378 |
| 1,000 lines under `redis-benchmark`: thousands of writes and reads | 11.9 and 3.3 | 21.5 to 23, and 6.4 to 8.2 |
| The same with hash commands | 13.4 and 6.6 | 20.5, and 6.2 to 8 |
| One cart through each of 36 nodes: owner's share of a core, and syncs a second | 0.56, 549 | 0.37, 116 |

The changes were timed in groups, and not one by one. With 16,000 in flight, a group made up mainly of the first three took the cart from 36,000 to 62,000, and batched burials with spacing from there to 78,000. On the cut-off side, the connection's turn, its buffer and the linear sets took write p99 from 4.2 to 1.6 s. The last row's gain is that of the last change, which matters only to an owner with few clients of its own.

**A backlog drains.** On the cut-off side, at the cap, the owner was stopped for half of the time. Both builds caught up within about 4 s of its release.

## Wrong guesses

- **That the bug fixes since 0.4.0 had cost CPU.** The shipped builds took 32 and 36 µs for a request. Built alike, without a profile, 0.4.0 took 45.7 and the later code 44.0. The compiler's profile had gone stale.
- That ballots were most of an overload. There were only 100 to 160 a second by then, and replies cost more.
- That long contexts were made of dead lanes. They named real lines.

## What it costs

- A read of a busy cart with a row of over 3.7 KB can wait longer, by up to 24 ms.
- A node keeps up to 4 MiB more of replies. A connection's kept buffer counts against its memory.

## What is left

- **An overload still lowers what one holiday cart gets done**, by a third between 4,000 and 16,000 in flight, where it was by over half. It stays above the cap: four times when healthy, but only 1.3 to 1.8 times on the cut-off side. Every reply holds every line, and the kernel takes 18 to 25% of that owner's time to send them.
- A crowd's write still costs about seven packets. Relaying writes, or delaying acknowledgements, might save 13% by the profile. Neither was built.
- Sharing one reply among a connection's identical reads might save 12 to 20%. Keeping a connection's own writes takes 5 to 7%, and base64 1%.
- A read reserves 24 KiB and 3.4 times its row, so the pool holds about a thousand long reads. The rest wait.
- Convoys are not spaced by the length of their row.

## Tests

`a_long_reply_is_rendered_once_too`, `a_row_that_wavers_around_the_allowance_keeps_its_hint`, `a_replica_doubts_a_write_to_a_busy_cart_only_once_its_latest_line_has_gone`, `a_node_that_is_busy_only_for_its_peers_lets_their_work_gather`, `a_busy_carts_ballots_are_the_fewer_the_longer_its_row_is`, `sets_of_spans_are_sets_of_their_dots` and `a_batch_merges_as_its_rows_would_one_by_one`. The last leaves out dots that were issued twice, and the times of causes, for which the order of merges matters. None was run on the old code. No test holds a connection's turn, its buffer, or the tally's time.
