---
topic: Carts and causality
summary: "no clock is believed alone, and an expiry is an ordinary write."
---

# Expiry

*2027-01-05. Status: partly superseded. An expiry now [hides first and destroys later](bugs/renewals-were-lost.md), [a deadline counts only for its own cart](bugs/deadline-of-another-write.md), and
[clocks count by machine](bugs/one-machines-clock.md). [Stamps](stamps.md) have replaced the notes.*

**Decision.** A deadline is an assignment to a reserved field of its cart. A read that finds it passed checks that with two clocks, and saves an ordinary write before it answers. That write ends
what the deadline's writer knew of, and what two owners held when the deadline passed. A background sweep reads the carts that no client does.

## The problem

Ten of fourteen real cart and session programs send `EXPIRE` or `SET … EX`. But until now no wall clock decided anything, and that was why a wrong clock could lose no data.
[The contract](starting-design.md) asks that, while at most one node's clock is wrong:

1. an expiry is never early;
2. it never takes a write made after the deadline;
3. what a read that was not degraded has shown as expired stays so.

The usual design, in which each replica hides and drops a row by its own clock, breaks all three. And the second is hard here for a reason of our own: an add is only a range of
[dots](rows-and-lanes.md), with no time on it, and it needs no read. So nothing in a row says whether an add came before the deadline or after it.

## The model

[`expiry/model.rs`](../crates/protocol/src/expiry/model.rs) has three owners, one of whose clocks may say anything each time that it is read. A first write sets a deadline, a second adds a line, and a third moves the deadline. Each
reaches each owner at any time or never, and reads follow one another without end. It has 6.1 million states. The rules below were drafted by hand before it ran. It found no flaw in them, and it shows that none can be dropped:

| Rule | What breaks without it |
|---|---|
| Two clocks say that the deadline has passed | A fast clock expires the cart early. |
| They have said so *before the read begins* | The fast owner replies before the deadline. The deadline is then moved on that owner and the third. The second owner replies after the deadline. Two clocks agree, and neither copy has the move. |
| Each owner notes what it held when the deadline passed, and a line expires only if two notes have it | A slow clock's note has a line that was added after the deadline. |
| An owner that hears of a deadline after it has passed notes nothing | That owner and the slow one both vouch for a late line. |
| A deadline *covers* the dots that its writer saw or made | By the rule above, a deadline that reaches two owners late would expire nothing, and be gone. That is any `SET … PX 1`, and any short session written during an outage. |
| If the notes leave a line, the third owner is asked | A line that one of the two had missed outlives its cart. |
| The expiry is saved before it is shown | A later read through a slow clock shows the cart again. |
| A read that finds an expiry on only some of its copies saves it too | The same, after the first coordinator has crashed. To tell an expiry from any other delete, it leaves its deadline's dot superseded in a second reserved field. |

Our first sketch had only the first, third and seventh of these. The model has no disks and no leases, and three more rules came from reading the code against it:

- An owner does not show an expiry that is not yet on its disk.
- After a salvage, an owner trusts no note of a deadline that had passed, since the row may be newer than its note.
- A read under a [lease](leases.md) never shows an expiry by itself, and a read of a majority saves the expiry again, so that it waits for every holder.

Each rule has a story in the simulator and a planted bug that the story catches.

## Where the second clock comes from

The plan was to put a wall-clock sample in every pong and every read reply, and to carry samples forward on the monotonic clock. We did not build that. A sample goes stale in just the cases that matter: a machine
that is paused or put back to a snapshot has both of its clocks wrong. And a node that has just started has no sample.

Every command that sets a deadline reads its key first in any case. So that read asks the nodes that answer it for their clocks, and the deadline is counted from the second lowest. Nothing is carried forward, and other
reads carry one empty byte each way. If two clocks are over a second apart the read hears a third, so one fast clock does not make every deadline late. Over HTTP a deadline is therefore a request of its own, and not one of a write's
changes. That also keeps it out of idempotency records, where a retry with a later time would have passed for a different request.

A `SET … EX` must not be refused while any W nodes are in reach, so its read may find no second clock, even among the fallbacks. It then stores the lifetime alone, and the first sweep that reaches two clocks starts to count it. Such a deadline [takes only what its writer saw](bugs/late-lifetime-takes-later-adds.md).

A node remembers one thing: the latest time that two clocks have been seen to reach. With that, a read of a cart that is due takes two round trips: one to read, and one to write. Without it, as for the first such cart in a while, it takes four.

## Notes and the sweep

A note is taken lazily. While a copy has not changed since its deadline, the note is the whole copy, and takes no bytes. It is the value of the cart's entry in an index of deadlines, so there is one new kind of entry on the disk, and a lost entry vouches for nothing.

The sweep walks that index under the pacer, and has the coordinator read each cart. One owner is responsible for each partition. The others take over at once if it is down, or ten seconds after their own sweep has passed the cart. The simulator found that a sweep's
read must be strict: over a link slower than a second every read was degraded, and 11 of the first 830 seeds never swept some cart.

## What it costs

All of these are from the development profile, on four cores of a busy shared machine, with three nodes 20 ms apart and 0.1% loss. Trust the ratios.

**Carts with no deadline.** Three clusters ran the holiday workload side by side, at 8,000 operations a second each, so that they shared the machine's noise. These are their CPU times, in five windows of
8 s, and then five more with the clusters started in the opposite order.

| Build | CPU time, against `4edd228` |
|---|---|
| With expiry, `d96f8c6` | +1.1% (+0.8 to +2.0) |
| With [erasure](erasure.md) too, `5f21ed9` | +2.1% (+0.1 to +2.5) |

We had meant them to pay nothing that could be measured, and had guessed that one look at a row's last label would be all. We did not find out where the 1% goes.

**Many carts at once.** `bench/mass-expiry` has strings fall due in the same millisecond, beside 5,000 operations a second. Each node held every key. Each row is one run.

| The sweep | Keys | Worst read p99 before | During | Keys swept a second |
|---|---|---|---|---|
| Like any background job, at `5f21ed9` | 1.2 million | 50 ms | 76 ms | 9,700 |
| Charged four times as much, and never raising the pace | 2.6 million | 49 ms | 54 ms | 2,000 |

The pacer raises its rate for as long as a job uses all of its credit, until 2% of replies are 12 ms late. That suits a repair, which has two hours. A sweep has no such limit, since a read expires a cart by itself. So it now takes only
the credit that is there. We had also guessed its cost too low: a key that is not in memory took about 160 µs over the three nodes.

**The target, ten million keys with read p99 under 50 ms, has not been shown.** This rig was at the limit with no sweep, and the sweep added 5 ms. Only the first minute of that sweep was measured. A node sweeps at most 1,000 keys a second, so
ten million would take nine nodes 20 to 30 minutes. `--pace-floor` raises that rate.

**The search.** Seeds from 3,000,000,000,000 on have carts with deadlines and one wrong clock, so all other seeds draw what they drew before. In 4,000 of them the history checker saw 96,144 items expire, and none
early, none written after its deadline, and none come back. In three a cart was never swept. Each had R=3, and a data center whose last member had left, so that no read could have three votes. The simulator no longer
asks for a sweep in such a cluster. The next 1,500 seeds all passed.

A review asked whether a majority of the owners could sweep there instead. It cannot: all those clusters had W=1 as well. One owner can then save a `PERSIST` alone, and the other two would expire the cart early. With
R=3 and W=2 a majority meets every saved write, so there the sweep now reads only two owners. Each case has a story. We did not try a sweep that reads both owners of a key that has only two: a third that is joining or leaving may
hold such a write.

The same review tightened the checks. One lost disk no longer excuses an expired item that comes back. The ledger checks which dots end until a deadline can have passed, where it had stopped once one was set. And the history checker
now checks quantities and removals in carts that have deadlines. The same 4,000 seeds passed.

## What is given up

When in doubt, the data stays. A degraded read shows a cart that is past its deadline. And a line that was added after the last `EXPIRE`, and that two owners cannot vouch for, stays for good with no deadline. It cannot be told from a line
that was added after the deadline. The alternative is a time on every add, which every cart would pay for: adds would no longer join into ranges. Most programs set the deadline with or after each write, and then the deadline covers everything and no note is needed.

## A deadline that ends before it begins

A deadline counts from when its read began, and takes its `since` from what that read found. So after a slow read it can end before it begins.
Sorted ahead of another with the same `since`, it made a spell of its own, and passed. Sorted behind, it joined that one. Their dots decided, so a `PERSIST` with a lower dot brought back a line that a read had shown as expired.
The random search found that, in release 0.3.0's rules. It now always comes last, which keeps more lines than putting it first would.
