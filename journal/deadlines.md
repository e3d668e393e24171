---
topic: Reads and writes
summary: "after six bugs in which slow nodes blocked writes, lateness now only brings in more nodes."
---

# Fixed deadlines for a write, and no starting again

*2027-01-04. Status: current. It replaces the rules for refusing a write and finding fallbacks in [failure
detection](failure-detection.md). Its probe of every member caused storms at 600 nodes, and is now
[one shared search](health-and-budget.md).*

**Decision.** A write treats a node as late after a fixed time, which no estimate of that node's speed can lengthen.
Lateness only makes the write ask more nodes. Acknowledgements never expire, and a write is refused only when other
nodes have been completely silent for seconds.

The rules are pure functions in `coordinator/write/sloppy_quorum.rs`, and `timing.rs` checks at compile time that the
deadlines add up.

## The problem

[The list of bugs](bugs.md#slowness-mistaken-for-failure) already had five cases of a write being refused because nodes
were slow, and each had been patched with one more rule. Then we slowed one uplink in two steps, to 0.7 s and to 2.2 s.
Of 450 adds, 382 had no answer after 30 s, although healthy [fallbacks](words.md#replication) were a
millisecond away.

Two reasonable rules had collided. A write waited three times an owner's usual latency before it asked a fallback, so
that overload would not double the work. And a write started again every two seconds (for at most 15 s, or 200 rounds),
so that old acknowledgements could not count. Once the usual latency passed 0.67 s, the write always started again
before it asked a fallback.

So one timer was doing three jobs: finding other nodes, limiting overload, and keeping acknowledgements fresh. Each job
now has its own mechanism.

## Finding other nodes

We promise an answer within two seconds when W healthy nodes are in reach. The deadlines depend on the write's age, so
that a slow stage shortens the next one.

| Stage | A node is late after | Greatest age of the write afterwards |
|---|---|--:|
| Waiting for a [batch](convoys.md) to leave | | 300 ms (it was 500) |
| Getting dots from two owners, then a fallback, then the coordinator itself | 400 ms, or 120 ms once the write is 500 ms old | 740 ms |
| Storing on the owners | 400 ms, or 150 ms if they were recently late or the write is 1 s old | 1,000 ms |
| Two rounds of fallbacks, and a probe of every member | 150 ms each | 1,300 ms |
| Storing on nodes that answered the probe | | 1,400 ms |

The remaining time allows for a lost packet, and for the second round that a retried write can need. A node that answers
nothing at all is skipped sooner, as it was before.

The old search pinged every member. That cannot find two working disks among 150, because a node whose disk has hung
still answers pings. Asking a node to reply once all its data is durable fails too, since an idle disk has nothing to
write. So the probe forces a write to disk.

Asking a fallback and answering `degraded` are separate decisions. A Redis client cannot be told that its write is
degraded. So the coordinator holds its answer for up to 800 ms while the owners may still confirm, unless they are known
to take longer.

## Limiting overload

Fixed deadlines invite a storm: when every node is late, every write asks fallbacks, which makes every node later still.
So the coordinator remembers how long each node last took to write, and asks only fallbacks that are not known to be
slow. When all are slow it asks none. It also does not replace the third owner merely for being late. The one exception
is a write that has already missed its two seconds, which will use a slow fallback that needs at most half the time that
the write has waited.

In the simulator, with all nine disks taking 600 ms for each fsync, 500 writes make under 100 hints. Without this memory
they make 6,152, counting resent deltas (the planted bug `slow-nodes-are-chosen-as-fallbacks`).

## Keeping acknowledgements fresh

An old acknowledgement is dangerous. Suppose that A acknowledges a write, is wiped, and catches up from B before B has
the write. Then B acknowledges, and the write is reported as saved, while A serves reads without it.

| Option | Verdict |
|---|---|
| Start again every 2 s, as before | The write never ends if a round trip takes longer than that. |
| Let old acknowledgements count towards W, and mark the write degraded | Simple, but "saved on W disks" might then include a disk that has been wiped. |
| Crash vectors: each reply lists the incarnations that its sender knows of | B does learn of A's wipe when A catches up from it. But every reply grows, and it fails when A is a fallback, which catches up from nobody. |
| **Confirm the disks afterwards** | Chosen. The two options above it were weighed only on paper. |

Each acknowledgement identifies the lifetime of its disk. If the W-th one arrives more than two seconds after the first
request, the coordinator asks each of those nodes which disk it has *now*. If the disk is the same, it held the write
from before its acknowledgement until after the question was sent. The W such intervals overlap, so there was a moment
when W disks held the write, and any node that is wiped later will find it when catching up. This needs no clock, and
takes one round trip of any length. A node that now has another disk is sent the delta again. Prompt writes send nothing
extra.

## Telling slow from unreachable

No timeout can tell a cut from a link that has just become a minute long. Yet a node that is really cut off should
refuse writes before stock clients resend them, which they do after two seconds. So the coordinator judges each *peer*
once, instead of judging each write. It gives up on a peer after 4.8 s with no reply, or 8.8 s if that peer's own
messages still arrive, plus twice the peer's last round trip. From then on, each write that cannot be saved is refused
after 1.8 s. Probes continue throughout, so a link of any length delivers a steady flow of replies once the first has
arrived. Only a sudden jump in delay looks like silence.

We considered a single threshold of 9 s, which is simpler. But most often the other nodes really have died, and that
would double the first wait. The threshold used to be 2.5 s, so even 4.8 s has a real cost: in the first three seconds
of a cut, a write that cannot be saved now outlasts a Redis client's timeout.

One case cannot be combined with prompt refusals. A cut heals into a link with a round trip of 8 s, and a write arrives
before any packet can have crossed. The simulator found this in 4 runs of 24,000. Both checkers now allow one round trip
for the news to arrive, but only behind a slow link and only after a real break.

A hung disk counts as slow, not unreachable, so a write that needs it waits indefinitely. Such writes could fill a node,
so a full node drops the stalled requests whose clients have gone.

## Admission

[Admission control](admission.md) took any slow answers for overload, and would then admit only 64 requests at a time.
With two owners at 700 ms, healthy writes would have queued for admission, where no deadline applies. Overload slows
every peer's replies, whereas one slow node delays only its own. So the limit now falls only when fewer than W nodes
reply promptly. Requests older than half a second already did not count against the limit, and the node now holds four
times as many of those.

## What it costs

On three simulated nodes, a write took 27,400 instructions in the protocol before and 29,000 after, or 6% more
(callgrind, 20,000 adds). Each `Store` message and its reply carry a time, and the reply identifies its disk, which adds
about 18 bytes for each copy.

With the old rule planted back in (`the-wait-for-an-owner-grows-with-its-estimate`), random search fails about one run
in 500.

## Wrong guesses

- **That thresholds of 4 s and 8 s were enough.** The simulator's worst jump in delay, 4 s each way, broke them in 1 run
  of 3,000.
- **That any recent "I have no disk" justified a refusal.** Over a slow link, it can describe a disk that has since been
  mended.
- **That a peer's pings were the only sign of life needed.** A peer that had just restarted on a starved processor sent
  only requests, and was given up on (1 run in 16,000).
- **That pings always get through.** A thin link that streams keep full drops them all, so a peer that a write needs is
  also asked over a stream.
- **That a retry's second round could join the next batch like any other write.** It then waited for the batch, waited
  for the same late owners, and searched for fallbacks all over again.

## An add that reports its quantity waits for an owner

*Added on 2027-01-05.* A black-box check stepped the wall clocks of eight nodes at once, on a busy machine, and one `HINCRBY` answered 1 for a line of over 1,000. We infer
that the key's owners were still checking with their peers, and that the coordinator had called them down within 100 ms and saved the add on two fallbacks. Those knew
nothing but the add itself. A story that pauses the owners gives the same answer.

Calling a node down is meant to cost nothing when it is wrong, and here it cost a right answer. So an add whose client is to be told the quantity now holds its answer until an owner has
acknowledged, for as long as an owner may be merely stalled. That is the same 800 ms for which any write is held so as not to be degraded.
