# Deadlines, and nothing starts over

2027-01-04. **A node is late after a fixed time, which nothing learnt about it can lengthen. Lateness only brings in more nodes. An acknowledgement
never expires, and only silence refuses a write.** The rules are the pure functions of `coordinator/write/sloppy_quorum.rs`, and `timing.rs` adds the
deadlines up at compile time. This replaces the two-second round, the limits of 15 s and 200 rounds, and the search by pings in
[failure-detection.md](failure-detection.md).

## The problem

"Slowness was refused" is in [bugs.md](bugs.md) five times, each mended with one more rule. Then we slowed an uplink in two steps, to 0.7 s and
2.2 s, and 382 of 450 adds had no answer in 30 s, with healthy fallbacks a millisecond away. Two rules, each reasonable, had met. A write waited
three times an owner's usual time before it turned to a fallback, so that overload would not double the work. And it began again every two seconds,
so that old acknowledgements could not count. Once the usual time passed 0.67 s, the first never came before the second.

So one timer was doing three jobs: finding other nodes, keeping overload in check, and keeping acknowledgements fresh. Each now has its own mechanism.

## Finding other nodes: a budget

The promise is two seconds with W healthy nodes in reach. It is spent by the write's *age*, so a stage that was slow hurries the next.

| Stage | A node is late after | The write is at most this old after it |
|---|---|---|
| Gathering in a convoy | | 300 ms (it was 500) |
| Dots: two owners, a fallback, the coordinator | 400 ms, or 120 once it is 500 ms old | 740 |
| The owners | 400 ms, or 150 if they were late before or it is 1 s old | 1,000 |
| Two waves of fallbacks, and a probe of every member | 150 ms each | 1,300 |
| Nodes that answered the probe | | 1,400 |

The rest is for a lost packet and a retry's second round. A node that answers nothing at all is passed over sooner, as before.

The old search pinged every member. That cannot find two working disks among 150, because a node whose disk has hung answers pings. Nor would a
reply "when all is durable" do: an idle disk has nothing to make durable. The probe forces a batch.

Asking a fallback and answering `degraded` are separate decisions. Redis clients cannot be told that a write is degraded, so the answer is held for
up to 800 ms while owners may still confirm, unless they are known to take longer than that.

## Overload: choose better, not later

Fixed deadlines invite a storm: when everyone is late, every write calls in fallbacks, which makes everyone later. The coordinator now remembers
how long each node last took to write, and calls in only those not known to be slow. When all are slow there is nobody to call. Nor is a third
owner replaced for being merely late.

With all nine simulated disks at 600 ms an fsync, 500 writes made **6,152** hints without that memory (the planted bug
`slow-nodes-are-chosen-as-fallbacks`; resent deltas count again), and make under 100 with it. A write that has missed its two seconds anyway
will take a slow fallback that is at least twice as fast as its wait so far.

## Fresh acknowledgements: one more round trip

The danger: A acknowledges, is wiped, catches up from B before B has the write, and votes. Then B acknowledges, and the write is called saved.

| Option | |
|---|---|
| Begin again every 2 s, as before | Never ends if a round trip takes longer. |
| Old acknowledgements count toward W, and make the write degraded | Simple, but "saved on W disks" may then be one disk and a memory of another. |
| Crash vectors: each reply lists the incarnations its sender knows | B does hear of a wiped A, when A catches up from it. But it grows every reply, and says nothing when A is a fallback, which catches up from nobody. |
| **Confirm afterwards** | Chosen. |

The last three were weighed on paper, and only the last was built. Each acknowledgement names the life of its disk. If the W-th comes more than two
seconds after the first request, each of those nodes is asked which disk it has *now*. If it is the same, that disk held the write from before its
acknowledgement came until after the question left. W such intervals share a moment, and any catching up from a later wipe finds the write. That needs
no clock, and takes one round trip however long that is. A node with another disk is sent the delta again. Prompt writes send nothing more.

## Slow or unreachable

No wait can tell a cut from a link that has just become a minute long. And a node that is really cut off should refuse before stock clients resend, at two
seconds. So the verdict is on the *peer*, and is reached once: after 4.8 s of nothing at all, or 8.8 s if its own messages still arrive, plus twice its last round
trip. Writes are then refused at 1.8 s each. Probes go on throughout, so a link of any length delivers a steady flow of replies once the first has come.
Only a jump shows as silence.

We began with 4 s and 8 s. The simulator's worst jump, 4 s each way, broke that in 1 seed of 3,000. We considered one threshold of 9 s, which is simpler. But
the commonest case is that the others have died, and that would double its first wait. It was 2.5 s before, so this is a real cost: for the first three
seconds of a cut, writes that cannot be saved now outlast a Redis client's patience.

One case cannot be had together with prompt refusals. A cut heals into a link with a round trip of 8 s, and a write comes before any packet can have. The
simulator found that in 4 seeds of 24,000, and both checkers now allow a round trip for the news, only behind a slow link and only after a real break.

A hung disk is slow, not unreachable, so a write that needs it waits without end. Such writes could fill a node. So a full node drops the stalled
requests whose clients have gone.

## The door

[Admission](admission.md) took slow answers for overload, and would let in 64 requests at a time. With two owners at 700 ms, healthy writes would
then queue at the door, where no deadline runs. Overload slows every peer's replies and a limping node only its own, so the limit now falls only when
fewer than W nodes reply promptly. Requests older than half a second already did not count against it; now the node also holds four times as many of those.

## What it costs

A write on three simulated nodes took 27,400 instructions in the protocol before and 29,000 after (callgrind, 20,000 adds): 6% more. Each `Store` and
its reply carry a time, and the reply its disk's life, some 18 bytes a copy.

## Wrong guesses

- That a request could be refused on any recent "I have no disk". Over a slow link it was news of a disk since mended.
- That a peer's pings were sign of life enough. One that had just restarted on a starved processor sent only requests, and was given up on (1 seed in 16,000).
- That pings always get through. A thin link that streams keep full drops them all, so a needed peer is also asked by stream.
- That a retry's second round could join the next convoy like any write. It then gathered, waited for the same late owners, and searched again.

With the old wait planted (`the-wait-for-an-owner-grows-with-its-estimate`), random search fails about one seed in 500.
