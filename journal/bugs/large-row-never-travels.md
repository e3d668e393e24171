---
topic: Saved data is lost, or a node is stuck
summary: "a row of any size now travels, and goes last."
---

# One large cart stopped a node from ever catching up

*2027-01-05. Status: fixed.*

## How it showed

A cart grew to over 64 MiB. One node missed a write to it, and from then on repair brought that node nothing: 50 of 50 other
carts stayed stale, while `cartwheel status` said "Settled". After a plain restart the node voted in none of its 16,384
partitions. Nothing was logged.

## Cause

- The transport dropped any message of over 64 MiB. No merge is refused, so no limit on a cart can keep a row under that.
- The marker behind the reply proved it lost, so the fetch was sent again, without end. The rest of its partition waited behind it.
- A node has one sync at a time with a peer, for each purpose. So that one fetch kept every later repair from beginning. It also
  blocked the second round of catching up, which is the first that counts toward a vote.
- "Settled" took no account of repair.

## Fix

**The transport carries a message of any size**, so reads, writes, read repair, syncs and handoffs all do. It already cut large
frames into records. A message of over 64 MiB is a *giant*, and its memory is counted apart (`transport/src/giant.rs`). A sender
takes one while less than 256 MiB of giants are waiting, and otherwise drops it as a full stream does, and counts that. A receiver
reads 256 MiB of giants at a time, or one that is larger. What remains is the 32-bit length, 4 GiB, which a row and the log have too.

**No key waits for another.**

- A sync passes over rows of more than 2 MiB. When only those are left it steps aside, so that further syncs with the peer can begin,
  and fetches them one at a time (`background/large_rows.rs`). It counts toward a vote or a lease only when they have come.
- A handoff gives such rows last, each in a chunk of its own.
- A sync gives up a request that has been proved lost four times, goes on with the rest, and does not count. The next round tries again.
  A handoff does the same for a large row.
- The pacer and the cap on a link take the price of a large row by instalments (`pacing/arrears.rs`). At 600 nodes, a row of 70 MB
  would otherwise have stopped a node's background work with a data center for four minutes.

**A node is not settled** while repair has put off a large row, or for two repair intervals after it failed to fetch something.

We did not cut carts into pages that are merged one by one. A read would then have seen a write in part. Pages that are put
together first need the same memory as one message, and a mechanism for each kind of message.

## Tests

- `a_giant_arrives_and_costs_no_other_message_and_only_one_waits_at_a_time` sends 257 MiB over real sockets. It replaces the
  check that a message of over 64 MiB is dropped.
- The stories in `testing/sim/tests/traps/stuck_rows.rs` lose every large message, or make one dear. Four planted bugs go with them.

## Cost

- The messages `Fetch` and `Fetched` have changed. The disk format has not.
- A row of over 2 MiB takes two more round trips and two more reads of the peer's disk. None is fetched in a node's first 3 s.
- A node may hold 256 MiB more for sending and as much for receiving, and one row beyond each. A row is still handled whole, so a node
  needs several times its size in memory, and serves nobody else while it merges one.
- A stream is ordered. While a large row is crossing a slow link, later background messages to that peer wait until it has crossed.

## Attempts that failed

At first a large row also waited while a comparison for catching up was under way with its peer. Those are made four times a second,
in step with the timeouts, so one peer's row could miss its turn every time. A planted bug that went uncaught showed it.

## Independent attack

- **Found:** a sync that waited for arrears, and a large hint, each [stopped the repair of other keys](arrears-stop-repair.md).
- The first reproductions now end in refusals, so they make no giant. One of 96 MB was made on real processes, by filling three sides of a split.
  All three copies agreed 20 s after the heal. A wiped node then caught up in 9 s while eight clients read that cart, and every read was answered.
  No node took more than 950 MB. Rows near 1 GB were not tried.
- Reading showed no way to vote without a row that was passed over: a shortfall and the peer's run are carried into the sync for large rows, and its
  count is tied to the member list.
- Only a peer that has a session can announce a giant. That reserves up to 4 GiB of addresses, one such frame at a time, and memory is used only
  as its bytes come. A peer that sends one slowly delays other giants.
- `a_node_that_lacks_a_row_is_catching_up_even_while_it_holds_hints` now tests what `cartwheel status` shows.
- The changed test of the transport keeps its message of 64 MiB, and asks for delivery where it asked for the loss that was the bug. Nothing now
  tests the refusal of a message of 4 GiB.
