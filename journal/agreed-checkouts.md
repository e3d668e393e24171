---
topic: Clients and operators
summary: "why a seal is not enough, and what two more rounds buy."
---

# A checkout's attempts agree by Paxos

*2027-01-10. Status: current.*

**Decision.** The attempts at one `take` run Paxos, with the cart's owners for acceptors and its records for their state: a bid, a read, a verdict and a read, each on a majority.
Those only reserve the lines, while the checkout keeps the cart's turn. It then records its answer, which hides them. An attempt that reaches no majority does that at once, and only such an answer can make a line return. The rules are in `causal/src/takings/ballots.rs` and `protocol/src/errands/checkout.rs`.

## The problem

A cart hid only what all of a request's records had, since nobody knew which had been answered. So an attempt that read, stalled and wrote late shrank what its retry had sold. That needed no split.

A random search on real nodes found a second symptom with no fault at all. One checkout raced with two attempts of another, and all three answered with nothing and without `degraded`. The cart still had its four lines, and their next checkout was degraded.
One of the two attempts had recorded the lines and the other had not. The rival counted any record, and ceded to a request that had nothing.

## Options

Only the last two were built. A checkout made three rounds before.

| Option | Rounds | Verdict |
|---|---|---|
| Hide what any record has | 3 | A late write takes a line that no answer has |
| Rank the records, by time or at random | 3 | Two records look the same whichever was answered. Some run always has the wrong one on top |
| An attempt that reads back only its own record seals it, and seals outrank the rest | 4 | It answers without reading again, so nobody can stop it. A third attempt that finds two unsealed records cannot tell which is about to be sealed. It must wait for an attempt that may be dead, or answer with lines that later differ |
| Each owner votes for the first record that it gets | 3 | It needs all three owners, and a new message |
| Paxos over the records, with a bid that hides its lines (`61da2506`) | 5 | All answers agree. But a bid can lose, so a read lacked a saved add for 0.1 s, once in 85,000 requests of a random search |
| **The same, and only the answer hides** | 6 | Chosen. No new message, and no clock decides anything |

The first write was a claim against rivals already, so it serves as the bid. Ceding was a write of its own, and is now just a verdict that lacks the line.

## What follows from a verdict

- **A retry can cede.** Before, it could not know whether its first attempt had been answered, and said `degraded` beside any rival. With no verdict, none was.
- **Two checkouts never both cede.** One that has waited 0.75 s for a rival bids for that rival, and finishes it. Any attempt may do so. Until then the lines of a checkout that has died stay in the cart.
- **Exclusion has a short proof.** An answer follows a verdict on a majority and a read of one, so of two checkouts one sees the other's verdict, and says `degraded` if they share a line. Ceding only keeps that rare.
- **A merge sees bids.** An undecided request reserves what any of its bids has, so a merge that claims after the first read back passes over those lines. With a second attempt, a lower verdict may have freed them for a moment. The last read then looks for claims again.

A checkout that waits in vain for a merge's claim still cedes, and the merge may have passed the line over. It then stays in the cart. So does a line that a merge passes over for a checkout which is never retried.

## Wrong guesses

- That hiding at the verdict would do, or a verdict for all that any bid has. A verdict can lose too, and a bid can always land just after the leader's read. Only a write that follows the last read is safe to show.
- That a merge could simply hide the reserved lines in the cart that its read showed. Hiding twice took expired lines for moved ones, and a random search saw them merged.
- That a verdict could replace its bid, as a ceding record did. A clear repeats every removal that it has seen, so it could spread the end of the bid without the verdict, and with it a promise would be forgotten. No record now ends before its request's five minutes.
  A record leaves its lines out if another lists the same dots, so a verdict adds about 40 bytes and that list.
- That an attempt whose first read is degraded should record its answer at once, as before. If it stalls over the heal, that is the same late write. It now bids like any other, and gives up only if its write or its read back falls short.
- That a full cart would refuse a verdict, and so strand the hidden lines. A planted bug showed that the exemption written for it did nothing: the size check already passes the store's own fields.

## Cost

Counted, and not timed: two more writes and one more read, each a round trip between data centers. The cart's other writes in that data center wait for four of them. A retry of a request that has its answer makes four rounds, and adds no record.
An empty checkout made two rounds and now makes six, since an empty answer must agree too. A request gets 32 rounds of bids, and then answers as if it were cut off.

## Tests

`testing/sim/tests/traps/checkout_races.rs` runs three attempts that read different carts in 1,029 interleavings, with two of them dying in a third of those.
The stories of rivals grew stricter: no answer may be degraded, a retry must equal its first attempt, and two checkouts must leave nothing.
The planted bugs of the seal and of a retry's rival went with those rules.
