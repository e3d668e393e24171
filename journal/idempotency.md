# Applying a retried write once

> Superseded on 2027-01-04 by [twins.md](twins.md). Claims were removed in d5ffe36.

**Problem.** A retry must end up as the same delta as the first attempt, through the crash or pause of any one node. The
design names two traps: the first attempt may be hidden on the crashed coordinator's disk alone, and twins cannot be
reconciled after shoppers have seen them.

These were weighed on paper; only the last was built.

1. **Derive the dots from the idempotency key.** No memory, no extra round trip, and exact through any failure, for ever.
   But each such write is its own actor, about 12 bytes in the row for good: 36 MB after ten minutes of a hot cart.
2. **Ask the issuer whether it has seen the key.** Free, but the issuer is usually the coordinator, which is the node that
   crashed.
3. **Send the key along with the delta.** The retry can then find the first attempt on any replica that got it, but not when
   it is on one dead disk, nor when a paused coordinator wakes and sends its own.
4. **Paxos on the dots**, among the homes. Right, but prepare, accept and store are three round trips: 84 ms between east
   and west with central out, against a limit of 100.
5. **Claims.** Each attempt records its dots on the homes and goes ahead when a majority know of no rival with other dots;
   otherwise it takes the rival's and claims again. Two round trips when there is no rival, and no ballots. The safety
   argument is four sentences, at the top of `coordinator/claim.rs`.

**A wrong turn.** The first form of 5 was "the first claim on a majority wins". With one home down and the other two each
holding a different first claim, neither attempt can tell whether the other has won, and both give way. That is the
collision of Fast Paxos. Recording every attempt's claim, and letting an attempt that has *not* gone ahead replace its own,
removes it.

**A second wrong turn**, found by the simulator. "The lower dots win, unless their rival stands still" is right for two
attempts and wrong for three: beside one that had gone ahead, the other two swapped dots until their rounds ran out. Now a
replica names the rival whose delta it already has, which ends the matter; failing that, everyone prefers the rival that has
stood still the longest, which is an order that all of them come to agree on.

**Costs.** A keyed write that adds units takes one more round trip and one more sync; other writes pay nothing. The claim
waits for every home that is replying, not just a majority, so that a retry hears of a first attempt that only the farthest
knows. Claims are on disk, in generations of three minutes, so they take no memory and survive a crash.

**When it can still double.** With no majority of homes in reach the write must be saved anyway (P2), so it goes by the nodes
that it can reach. `docs/promises.md` has the exact terms.
