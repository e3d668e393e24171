# Removals leave no trace, so a cart can lose its deadline in a split

*2027-01-09. Status: current. The one-sided case is still a known issue.*

**Decision.** A deadline that has missed a degraded write still drops once all the lines from before it are removed. A cure is built, in `6c947e30`, and was taken out again at once, since nobody else has tried to break it.
It gives each removal a *trace*, and saves a *relay* that names them. It loses no add in the model, and cures the one-sided histories there. Another cure, a chain, loses adds.

## The problem

[Flags](flags-and-drops.md#what-it-costs) make a deadline hold only while a line from before it is left. So a shopper on the small side who adds a pen, and then removes her mug, has a cart that no longer expires.

**If both sides remove lines, no store can do better.** The small side removes the hat and adds a pen, and the large side removes the mug. If the mug went first, the cart was empty, which drops its deadline, and the pen must stay. If it went last, the pen must expire.
No node hears anything different in the two orders, and only clocks could tell them apart.
That does not cover a pen that is added *before* the hat is removed. The cart is then never empty in either order, but a relay does not help, since neither side has the other's trace.

**If only one side does, the rows are to blame.** Had the large side removed the mug too, before the pen came, the cart would have been empty. Both removals kill the same dot, so the merged row is the same either way.
To tell them apart, *every* removal must leave something of its own. That includes those of a healthy cluster, on a cart with no deadline, since a deadline may be out of sight.

## Options

Histories of 100,000 in `crates/expiry/src/model.rs` that keep a line longer than one Redis, and after the comma those that lose an add. The trials add a search in which only the small side takes requests.

| | One side | Both sides | Links that change with each request |
|---|---|---|---|
| **No traces** | 956, 0 | 30,201, 0 | 8,551, 0 |
| Traces and a chain (`f45906f0`) | 303, 0 | 30,134, 2 | 8,366, 5 |
| Traces and a relay (`06f2e3b1`) | 349, 0 | 30,147, 0 | 8,390, 0 |
| The same, going by both of the removal's copies (`482e5599`) | 0, 0 | 30,132, 0 | 8,241, 0 |

**A trace** is one more dead dot, in a lane of the removal's home. Those commits write them if `TRACES` is set.

**A chain** is a shared counter, which a removal raises if it has seen every trace and leaves a line. A deadline holds if chain and traces have risen alike since it was given.
But a link does not say which deadline it vouches for. In seed 64953 a home raised it for an old one, beside a line that had been removed elsewhere, and that passed for a newer deadline's.

**A relay** is a live record that names its deadlines and all the traces that its home had. It counts while the row has no other trace.
The 349 that it misses have a home that lags behind its replica, and no proof excuses those.

On a small side with no owner it changes little: 32,958 late histories become 32,737. That side has never seen the cart, and [a line that never met a deadline may outlast it](carts-that-meet.md). Only three of those were read.

## In the store

`6c947e30` has the rules in `crates/expiry/src/relay.rs`, seven new stories and four planted bugs. The known issue's test passes with it.

- A removal's home issues two dots, exactly, since a run from the start of the lane would claim removals that a copy lacks. The first is the trace. The second may hold the relay, whose end can then travel without claiming a removal.
- A set that replaces the last old line saves a relay too, and a renewal with no read ends it.
- A healthy cluster saves relays as well. Saving them only after a degraded write would mean trusting a deadline that no flag has shaken yet, while that flag may be on its way.
- If the home lagged, the review saves one from both outlines. At first a replica doubted only if its own copy lacked a witness, and seed 1152 was late: the home lacked the deadline, and the replica a removal.
- Plainly encoded, a trace took an expired key from 40 bytes to 44. It is now packed in 2, and a row that has one shortens the sweep's mark by 2.

The model then has no late history in 30,000 one-sided ones. Before the change for seed 1152, six other searches of 30,000 lost no add.

| For each removal from a cart of five lines | No deadline | With one |
|---|--:|--:|
| Further messages | 0 | 0 |
| Further bytes in the row | 2 | 2 |
| Further instructions, on all nodes together | 31,000 | 107,000 |
| As a share of the removal, with the simulator's own work | 4% | 11% |

Those are from one run of 400 removals under Cachegrind, in the test profile. A delta grows by about 12 bytes, which was not measured.

### Left to do

1. Have it attacked, and run it on real processes, which it has never seen. The simulator's random search has no deadlines. Measure the main job with it.
2. **No relay may count for a deadline from before the upgrade was finished**, since an earlier removal left no trace. That is not built.
3. A clear repeats the trace of a checkout that only hides its lines, without the record that hides them. A copy that lacks the record could then take a hidden line for one that is left.
4. A home whose copy is cold uses another actor, which costs that row 11 bytes. A trace whose write is never stored leaves a gap. A relay from a review leaves a lane of 11 bytes.
5. Where both sides remove lines, the case that the proof does not cover stays open.
6. Give the new encodings tests of their own, and the model sets and checkouts.

## Other ideas

Only on paper, and each loses a line:

- **A relay that only degraded removals write.** The large side's removal of the same line is still masked.
- **Traces only where the home knows of a deadline.** A third side that never saw it is masked.
- **Listing the flags again after the heal**, as a renewal does. A flag covers the earlier dots of its lane, so it also hides a degraded removal of any of those that has yet to turn up.
- **The time of each removal.** [Clocks then decide](flags-and-drops.md#options) what is lost.
