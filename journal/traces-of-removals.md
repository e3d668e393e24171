# Removals leave no trace, so a cart can lose its deadline in a split

*2027-01-09. Status: current. The one-sided case is still a known issue.*

**Decision.** A deadline that has missed a degraded write still drops once all the lines from before it are removed. Cures were built in the model, and none yet in the store.
A chain loses adds. A relay loses none, and cures every one-sided history of the model, but adds work to a healthy cluster's edits, and takes an expired key from 40 bytes to 44.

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

## What the store would need

This is reasoned, apart from the bytes.

1. **Every removal's home issues a trace.** It must be one exact dot, since a run from the start of the lane would claim removals that a copy lacks. So the issuer must remember it, and a home whose copy is cold must read that first, where today it sends the delta at once.
   A checkout that only hides its lines needs one too. A sweep and a second round must take none.
2. **The home saves the relay at the trace's dot**, in the first round. A dot that is derived from the value, as in the model, leaves a lane of 11 bytes each time.
   A set that replaces the last old line needs one as well, and the model has no sets. A renewal with no read must end relays, or it would have to read.
3. **A healthy cluster saves relays too.** Saving them only after a degraded write would mean trusting a deadline that no flag has shaken yet, while that flag may be on its way.
4. **The review saves one if the home lagged**, from both outlines. The entry must be told the trace, and the home must keep its copy from before the write.
5. **Four bytes must be found.** An expired key uses all [40](../docs/guarantees.md), and a trace takes 4 for each process that has removed a line. Packed as a shadow is, it would take 2.
   Only level 13 has traces, so a row that has one may also leave out the name of the sweep's mark, which takes 3.
6. **No relay counts for a deadline from before the upgrade was finished**, since an earlier removal left no trace.

## Other ideas

Only on paper, and each loses a line:

- **A relay that only degraded removals write.** The large side's removal of the same line is still masked.
- **Traces only where the home knows of a deadline.** A third side that never saw it is masked.
- **Listing the flags again after the heal**, as a renewal does. A flag covers the earlier dots of its lane, so it also hides a degraded removal of any of those that has yet to turn up.
- **The time of each removal.** [Clocks then decide](flags-and-drops.md#options) what is lost.
