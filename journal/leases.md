---
topic: Membership, catching up and repair
summary: "owners lease their votes to each other, and a write waits for every holder or has its lease revoked."
---

# Reads that stay in their data center

*2027-01-05. Status: current, but [no longer the default](bugs/suspended-machine-reads-stale.md). [Later fixes](bugs/leases-read-stale.md) track each write after all, and take back most of "What it gives up".*

**Decision.** An owner may hold a *lease* from each other owner, and then answers reads alone, as fresh as a quorum. The price is that a write
waits for every holder, and for about half a second when one falls silent. Nothing is tracked for each write: a coordinator that cannot reach a
holder has the lease revoked, and the holder must then sync before it reads alone again. The code is in `crates/protocol/src/leases` and
`coordinator/write/holders.rs`.

## The problem

With one copy in each data center, a read of R=2 always crosses a link. That costs 12 to 28 ms on regional links, and one lost packet doubles it,
so read p99 sat at 50 ms, which is exactly the limit. On continental links no read could meet it. Five of every seven operations are reads, and each
also cost a message to another node and its reply.

The idea is that of Quorum Leases (Moraru and others, 2014) and Bodega (Hu and others, 2025). Both rely on a leader's log to say how far a holder
has got. Cartwheel has no log, so the question was how a holder knows that it has everything that its grantor has acknowledged.

## Options

| How a lease survives a write that the holder missed | Verdict |
|---|---|
| The grantor lists its recent writes in each renewal, and the holder checks them | 17,000 entries a second in each direction, a set to keep at both ends, and a way to ask for the missing ones. That is a second replication protocol |
| The grantor renews only when every coordinator has told it that the holder has each write | One more message for each write. And any coordinator's crash, among 600, breaks the leases of every node that it was writing to |
| The two compare Merkle roots before each renewal | Under load the roots always differ, because of writes in flight |
| **The coordinator has the grantor revoke the lease** | Chosen. It costs nothing while holders answer, and one round trip when one does not |

The first three were rejected on paper. The rival that we built and measured is the quorum read itself, which stays as `init --reads quorum`.

## How it works

1. Ten times a second, a node that has lately served a read asks its fellow owners for a lease. It may use one for 400 ms from when it *asked*.
2. The grantor names the holder in every acknowledgement for 560 ms from when it *granted*. The coordinator answers a write only when each named holder has acknowledged it too.
3. If one has not after 400 ms, the coordinator asks the grantor to revoke. The grantor says how long the term has left, and the coordinator waits that out.
4. Every grant carries an *epoch*, which changes whenever the grantor stopped naming the holder, or revoked. A holder uses a lease for a partition only
   after it has synced that partition from the grantor in the same epoch. That is the ordinary sync that repair uses.

Three things that we expected to need rules turned out to need none.

- **A grantor that restarts forgets its grants.** But it does not vote for 2.2 s, so it takes part in no clean write until they have all run out.
- **A new owner need not wait.** It votes only after it has synced with every other owner and previous owner, and that ends their leases under the old ring.
- **A holder whose own term lapses need not sync again**, as long as the grantor went on naming it. Only the grantor's view of the lease has to be unbroken.

A lease is tied to a hash of the partitions that the two nodes share, and of those partitions' owners. We first thought of the hash of the whole member list.
But with 30 changes an hour, all 600 nodes would then lose their leases together every two minutes.

## Measured

The holiday workload at 105,000 operations a second on nine one-core nodes, at `4b364ac`, with the two modes run alternately on an idle machine. Each figure is the
median of three runs, with their range. A p99 is that of the worst data center in the worst 10 s, in milliseconds.

| | Reads | Operations per CPU-second | Read p99 | Write p99 |
|---|---|--:|--:|--:|
| No fault | quorum | 19,561 (19,394–20,725) | **53** (52–53) | 40 (39–41) |
| | local | 20,776 (20,513–21,044) | 3.2 (3.2–3.7) | 69 (69–**227**) |
| A node is killed, at 1% loss | quorum | 18,718 (17,780–19,157) | **72** (57–151) | 63 (56–72) |
| | local | 19,465 (18,856–19,687) | 42 (42–49) | 502 (494–504) |
| A node is paused, at 1% loss | quorum | 19,575 (18,887–19,815) | **229** (184–251) | **138** (124–157) |
| | local | 19,695 (18,482–20,053) | **115** (75–582) | 469 (453–473) |

Quorum reads missed the limit of 50 ms in all nine runs, even with no fault, so **local reads are the default**. The half second is the one wait for a silent
holder, and the next window was back to 45 to 73 ms. We expected a larger gain in processor time than 6%. Most of a node's time goes to writes.

When a whole data center is cut off, its own writes wait 1.3 to 1.6 s, once. We infer the cause: a few were in flight with one distant owner's acknowledgement in and the other's
not, so they wait until they give up, and a client that takes its replies in order waits behind them.

## Slow holders

One node is always slow. A holder that keeps a write waiting for 400 ms loses its lease, and gets no other for 2 s, then 4 s, and so on up to four
minutes. So a bad disk, or a link that is cut for only one coordinator, delays writes ever more seldom. Meanwhile that node reads by quorum.

We first meant to revoke after 150 ms, or as soon as the failure detector called the holder down. At 1% loss, two lost packets in a row happen several
times a second on a busy node, and each would have cost a sync. Revoking early also gains nothing when the holder is dead, since its term ends at the same moment either way.

## Slow disks

Our first version waited for the holder's ordinary acknowledgement, which follows its fsync. That looked simpler than the proposal's "in memory", and an
independent attack showed three things wrong with it.

- With every fsync taking half a second, writes revoked all the leases. Reads went back to quorum, and packets rose to 2.34 times their steady rate.
- A grantor with a slow disk named its holder only after 1.5 s, too late to revoke the lease within the write's 2 s. A Redis client then read stale data.
- A write that was saved on a fallback ended before that grantor answered at all, so the lease was never revoked.

Now a replica whose fsync has kept a write for 25 ms says that it has the write in memory, and names its holders. That is one new message, which a healthy
cluster never sends. A holder that loses its memory loses its leases too, so memory is enough.

## One sync at a time

After a cut heals, four leases begin at once among three owners, and each walked the same differences. That cost 10 times the size of the carts that
differed, where repair costs under 3. A lease that a partition does not need yet now waits 5 s before it syncs, which brought that to 4.4. The rest is
because a lease's sync compares whole hashes, where repair can risk short ones.

## What it gives up

- **A write can be answered degraded although W owners have it.** That takes two faults at once: the holder is out of the coordinator's reach, and
  the grantor stops answering just after it has acknowledged. After 1.7 s the write is answered, to keep the promise of 2 s. A Redis client cannot see the flag, and may
  read stale data at that holder until repair. It could get the same without leases if the grantor had been lost 20 ms earlier, since the write would
  then have gone to a fallback. `cartwheel_lease_waits_given_up_total` counts these.
- **A machine that is put back to a snapshot together with its clock** believes its old lease for up to 400 ms, or until any peer's message arrives. [The contract](starting-design.md) allows that. Strict reads use no lease.
- **Clocks must be a little better than the contract says.** A revert that takes under 325 ms is not noticed, and neither is a grantor's clock that steps by 125 ms several times
  in half a second. We know of no machine that does either, and no design with leases that would survive them.

## Wrong guesses

- **That naming the holder's node is enough.** A process that has been replaced can go on renewing with a grantor that has not heard. Its successor then
  acknowledges the write in the same name. So a holder is named with its run, and only that run's acknowledgement counts.
- **That giving up at 1.8 s left enough time.** A retried write that finds its twin goes round again, and that second round began at 1.81 s (seed 2913).
- **That the hash of the shared partitions could be an XOR**, as Merkle roots are. Two partitions with the same owners would have cancelled.
