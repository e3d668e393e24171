---
topic: Carts and causality
summary: "how a deadline outlives the lines that it saw, in a split."
---

# Every removal leaves a trace, so a deadline holds through a split

*2027-01-10. Status: current.*

**Decision.** A write that ends a line gets a *trace* from its home. In a cart with a deadline it also saves a *step*, which says what it ended and what it left, and the last 16 are kept.
A deadline that has missed a degraded write holds if those show that the cart was empty in no order of the requests. A cart with no deadline saves no steps, and its traces say only whether they form one *sequence*.
The rules are in `crates/expiry/src/steps.rs` and `sequence.rs`.

## The problem

[Flags](flags-and-drops.md#what-it-costs) made a deadline hold only while a line from before it was left. So a shopper on the small side who added a pen, and then removed her mug, had a cart that no longer expired.

The rows were to blame. Had the large side removed the mug too, before the pen came, the cart would have been empty, and the pen must stay. Both removals kill the same dot, so the merged row was the same either way.
To tell them apart, *every* removal must leave something of its own. That includes those of a healthy cluster, on a cart with no deadline, since a deadline may be out of sight.

## What no store can do

**Order two sides' requests.** The small side removes the hat and adds a pen, and the large side removes the mug. If the mug went first, the cart was empty, which drops its deadline. If it went last, the pen must expire. No node hears anything different.

**Know in bounded space that no order empties the cart.** A cart has two lines, p and q. In each of n rounds the large side swaps them for two new ones, and the round stands for one bit:

- 0: add p′, remove q, add q′, remove p.
- 1: remove q, add p′, add q′, remove p.

The small side hears the large one until round i, and is never heard. It removes that round's p. If the bit was 1 the cart may have been empty, and its last lines must stay. If it was 0 they must expire.
The large side does not know i before the heal, so its rows must hold all n bits, although the cart never has over three lines. Every store forgets at some point. This one does after 16 steps, or at once if the cart has no deadline, and keeps the lines.

## Options

Histories of 100,000 in `crates/expiry/src/model.rs` that keep a line longer than one Redis, and after the comma those that lose an add. Most late ones with both sides are forced, by the first proof.

| | One side | Both sides | Links that change with each request |
|---|---|---|---|
| No traces | 956, 0 | 30,201, 0 | 8,551, 0 |
| Traces and a chain (`f45906f0`) | 303, 0 | 30,134, 2 | 8,366, 5 |
| Traces and a relay (`06f2e3b1`) | 349, 0 | 30,147, 0 | 8,390, 0 |
| The same, going by both of the removal's copies (`482e5599`, and `6c947e30` in the store) | 0, 0 | 30,132, 0 | 8,241, 0 |

**A chain** is a shared counter, which a removal raises if it has seen every trace and leaves a line. In seed 64953 a home raised it for an old deadline, and that passed for a newer one's.

**A relay** is one record that names all the traces that its home had, and counts while the row has no other. So it is no help if the other side removes anything, even where no order empties the cart.

**Steps** were chosen. The sets of requests after which a cart is empty are closed under union, so there is a largest, and striking off guarded steps finds it. Each step also does a relay's work, so one side may make any number.
A new search knows every order of two sides' adds, sets, removals and checkouts, and demands expiry just if none empties the cart.

| Search, with steps and sequences | Histories | Late | An add is lost |
|---|--:|--:|--:|
| Both sides, up to 17 requests, against every order | 20,000 | 0 | 0 |
| A side that has not heard of the deadline; late counts if only it removes | 24,000 | 0 | 0 |
| One side, with homes that lag | 24,000 | 0 | 0 |
| Both sides, with renewals, against one Redis | 120,000 | not counted | 0 |
| Links that change with each request | 600,000 | not counted | 0 |
| Nine real processes, with retries, `HDEL`, checkouts and merges | 600 | 1 | 0 |
| The same, with the deadline given on one side of the cut | 600 | 36 | 0 |

The late one had a merge on each side, whose claims passed for twins. That was changed, and the run not repeated. Those of the 36 that were read had removals on both sides, one of which knew of no deadline.

**A sequence** is the chain with what it lacked: a deadline lists the count of traces and the shadows that it knew, so no link from before it counts. One home's traces need no counter.
A step on every cart would also cover both sides' removals there. It would cost a row of about 150 bytes some 45 for each, and a sweep.

## What it costs

- A trace is 2 bytes in the row for each home, and no message. Once a second home has removed a line, the two counters take 3 bytes each.
- A step is about 45 bytes, until the next renewal. A replica that knows more than the home costs the write a second round, only if the cart has a deadline.
- The home's part was 0.6% of all nodes' CPU on the holiday workload, and 1.1% on the shop's, in one profile each.
- In a cart with a deadline, an add decoded 41 rows where it had decoded 28, a set 58 and a removal 62, at `1a89d7cd`. Each record holds rows, and every check decodes them anew.
- A deadline lists its traces, and a mark of 11 bytes.
- A home whose copy is cold uses another actor, which costs that row 11 bytes.

## The upgrade

A removal at level 12 leaves no trace. So only a deadline with the mark is upheld. A node gives that once [the horizon](../crates/protocol/src/expiry/horizon.rs) has passed the rise of its level, and its disk remembers whether that has happened.

## Wrong guesses

- **That a line which only guarded steps have ended was there until then.** The other side may have removed another attempt's copy of it, and a row forgets that two dead dots were twins. So a step has one byte of each line's hash, and lasts for nothing beside a concurrent step on the same line.
- **That a step's guards hold from any earlier point.** One that had missed a removal from before that point may have left the removed line.
- **That only contexts repeat traces.** So did merges, lapses and offers, without the sets and checkouts that they stood for. The entry now takes them out of every delta. When the home did, it also took out the ends of steps that a review had added, and a Redis connection then waited for a write that no read could show.
- **That a listed shadow means an emptying from before the deadline.** A clear repeats a checkout's shadows without its record. The deadline's read then showed a sold line, and 6 of 220,000 histories lost an add. CI's 2,000 seeds had none.
- **That a superseded line is a witness.** A request that removes a line and sets it again looked like a set, and lost that value if the other side had removed the rest. It now ends shadows.

- **That a retry needs no trace**, since its home has the first attempt's. That may be on no other disk. The retry then saved the ends alone, and once the disk was lost a pen expired with a cart that had been emptied.
  The entry now marks a write that ends lines until it has been saved once, and such a one always gets a trace. A home cannot tell that by itself: a trace for every delta that ends nothing new would give an amended write two of the 16 steps.
  The retry's step takes over what the first attempt's says that it ended. One that follows a trace which the row lacks may have ended anything, and a lane with such a hole is in no sequence.
- **That a trace needs no witness**, since it takes no line's place. A home that was put back to a memory snapshot gave a second removal the trace of a first, and each side's later steps then hid the other's.
- **That the line which a login's last write finds at its home came first.** What a merge did not see counts as later, so that write leaves no line. It showed only once the write could be held up at its home.

## A witness for each trace

A delta that is to get a trace waits at its home's door for a step of the home's witness, which it shares with the adds of its turn. So a removal takes one more round trip to a neighbour, as an add does. A set whose entry is its home has just had one, and does not wait.
With one node in each data center the witness is in another, and a removal takes two round trips there where it took one.

| Option | Why not |
|---|---|
| Ship at once, and let only the answer wait for the witness | If the witness fails, the trace is already in rows. A second trace cannot mend that, since later steps know the first |
| Number traces with the offer, like receipts | Traces must be in the order of the home's merges, and each abandoned offer would leave a hole |
| Tell two traces apart by their steps | A cart with no deadline saves none, and a renewal ends them |
| Wait after the turn, and not before it | Every add to a hot cart would wait behind its removals |

All four were rejected on paper.

## A removal that waits in line

A delta that had had its step could still wait for its turn: behind an edit, or a renewal that awaits its second owner. A snapshot of that moment gave its trace to another removal in the lost past, and to this one after the revert. That was first reasoned for edits only. The story that shows it has a removal with a context, which is no edit.

So a delta that needs a trace, and has been left waiting, takes a second step at its turn while the line waits. One that meets no other pays nothing. Nor does an edit that was overtaken, since it comes back while it holds the key. After a batch of such removals an edit goes first, or a stream of them would starve it.

| Option, on paper | Why not |
|---|---|
| An actor of its own for such a trace | 11 bytes for good each time, on just the hot carts, and its traces are in no sequence |
| Every removal takes its only step at its turn | Each would hold its key for a round trip, even with nobody in line before it |
| The delta stays in line, and is marked fresh by a step | A cold row or a further merge makes it stale again, so nothing bounds the steps |

The test is `nor_does_one_whose_snapshot_has_a_removal_that_waits_for_its_turn`.

## Other ideas

Only on paper, and each loses a line:

- **Traces only for degraded removals.** The large side's removal of the same line is still masked.
- **Traces only where the home knows of a deadline.** A third side that never saw it is masked.
- **Listing the flags again after the heal**, as a renewal does. A flag covers the earlier dots of its lane, so it also hides a degraded removal of any of those that has yet to turn up.
- **The time of each removal.** [Clocks then decide](flags-and-drops.md#options) what is lost.
