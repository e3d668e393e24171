---
topic: The network
summary: "a node that restarts in a busy cluster catches up before it opens, and pulls give way on a saturated one."
---

# A returning node catches up before it opens, and repair gives way

*2027-01-10. Status: current. It follows [pulls by the group](pulls-by-the-group.md). [A later entry](reads-without-a-vote.md) has the reads of a node that opens without a vote. Repair [no longer gives way](the-tail-of-a-heal.md).*

**Decision.** A node that restarts in a busy cluster keeps its ports closed until it votes, but only until 4.5 s after its start, and a data center's nodes open together.
On a node with no idle time, pulls get a fiftieth of it, for up to 10 s. A strained source holds a pull to four floors, and sends rows without decoding them.

Figures are single runs of nine one-core nodes, whose host took up to 60% of each core, for 30 to 70 ms at a time. So **trust no latency from it**, but only counts, and shares of a thread's own time.

## The problem

After a restart, at 5,000 operations a second a node, the first 2 s had a read p99 of 120 to 140 ms. A log of each quarter of a second showed what a restarted node did:

- It let clients in after a quarter of a second. It had no vote and cold caches, so each read brought two whole rows from far away.
- Until it had answered 1,000 requests a second it passed for idle, so repair began at 4 MB/s and took a quarter of its time.
- It planned its catching up four times a second, for 35 ms each time.
- With clients it was strained, and fell to the floor. That is about 1,400 rows a second, and a minute's outage at the target leaves it some 73,000 to fetch.

On an idle machine at the target, the restarted data center's read p99 was 64 to 98 ms for the 16 to 18 s until it voted, after an outage of 16 s. Then it was 27 to 40.

That sum is also why a heal had not ended after 39 s. A puller also took a strained source for a strain of its own, and told its own pullers so. After a heal each end pulls from the other, so both could stay at the floor.

## Options

| Change | Its gain alone |
|---|---|
| Stay closed until the vote, and open with the neighbours | In a story, two nodes that start a second apart open within 30 ms of each other, both voting. Three real ones opened 9 to 10 s after their start, with repair down to 2% of their time |
| A strained source allows four floors, and is no strain of the puller's | With the last, restarted nodes fetched 2,000 to 3,900 rows a second each from saturated sources. An earlier run had 1,400 |
| A source with no receipts' values sends rows as they are stored | Decoding was 0.8 of the 1.3% that a source spent on rows. A row now costs it about 4 µs, and its puller 15 |
| A pull remembers 229,000 fetched rows, not 16,384 | Not measured. Each further listing of such a row was a request |
| A busy node rests 0.2 ms for each partition between plans | By arithmetic, 2.5% of its time in place of 14% |
| Short pulls go before long ones. Sources had gone in the order of their ids, and the first took all the credit | At a heal three nodes ended 0 to 4 pulls in 2 s, against 12 before it. In a story, one row waited for another source's whole page, and now does not |
| Pulls get 2% of a node that has no idle time | Not measured. At the floor they had about 7% |

**When to stay closed.** Only while other nodes are plainly serving the clients, which the node sees from the writes that it is sent: 500 a second. Finding that out delays every restart by 0.3 s.
It opens when those stop. Its metrics are on the HTTP port, so they are missing meanwhile.

**How long.** Ports are promised within 5 s of a start, and operators' probes may count on that. **The real runs here allowed 20 or 30 s** (`728b355b`, `f847614a`), which that promise forbids, and the limit of 4.5 s was not measured.
It covers the 3.7 s below. But after a minute's outage at the target a node needs 10 s or more, by our estimate, so it will open without a vote, and its reads may pass 50 ms until it has one. An option for the longer wait would mend that.

**Opening together** takes no new message. A node that is ready stops saying that its ports are closed, and waits until its neighbours have too. It does that only if none was open as it began, since otherwise clients would be sent to it.

**Giving way** was first a quarter of the credit (`c9cf743d`). But answering a peer takes no credit, and a saturated source could then be pulled at four floors by two peers. So it became a share of time, by fixed prices.

With all of these, at 5,000 a node and after an outage of 30 s, the data center opened 3.7 s after its start, and its first 2 s had a read p99 of 41 ms. The other two had 70 ms meanwhile, against 43 to 68 in the outage.
After a cut of 24 s at that rate, all rows were fetched 5 s after the heal, and all hints released after 11.

## A busy node took its link for full

Most of those slow reads were on one pair of nodes, in bursts of 250, and each burst had one lost frame. The sender had stopped [repeating](waits-of-a-read.md) frames for exactly 10 s, just after a moment with no idle time.
That is the rest of a link that is found full, but no frame had been resent then. So the losses were *rescues*, in which a repeat arrives first. Sixteen close together are enough.
We infer that long turns caused them: a repeat is due 3 ms after its original was made, and both may then leave together, so that a millisecond of jitter swaps them.

A receiver now takes a rescue back when the original comes after all. On the channel's simulated network, a loss after two seconds of such swaps delays frames by at most 18 ms, where it was 48.

## Not built

- **One owner's cursors for another's.** A returning node lists both other owners' logs, though either would do. By the costs above that is a third of a second of its time.
- **Leaving out the writes that a peer was sent.** All of repair is 1.2 to 1.3% of a core in a steady outage, beside 27% for the node's whole loop, and listing is about half.
- **Pushing only rows that had a short write.** A returning holder pushes a row ahead of a quarter to a half of its reads, since after 56,000 changes it no longer knows which rows are settled. A bitmap of 128 KB would spare a third to three quarters of those, by our estimate.
- **Health and metrics while closed.** They share the clients' HTTP port. Serving them alone would keep the wait from looking like a dead node.
- **Steps of half a millisecond.** A page of the log still takes 1 to 1.5 ms, and a reply about 5,000 partitions up to 5 ms when their pairs change. Those are once a page or a few times a rejoin.

## Wrong guesses

- That repair sets off the stall in `a_busy_cluster_keeps_up_when_a_data_center_rejoins`. With repair held to 1 KiB/s it stalls just the same. In the first 200 ms the channel replays 1,497 frames, where the usual traffic is 1,160 packets.
  Backers then seem late, so reads ask holders too, and writes turn short and make holders with no backer.
- That the pacer lost what it set aside for rows which never came. The refund is spent at once.
- That putting repair off saves work. A row that a read meets first costs several times as much, so by our estimate it about breaks even within four seconds. It only moves work out of the worst second.
