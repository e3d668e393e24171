# Removals leave no trace, so a cart can lose its deadline in a split

*2027-01-09. Status: current. The one-sided case is still a known issue.*

**Decision.** A deadline that has missed a degraded write still drops once all the lines from before it are removed. Two cures were built in the model, and neither in the store.
One loses adds. The other loses none, and cures two thirds of the one-sided cases, but takes an expired key from 40 bytes to 44.

## The problem

[Flags](flags-and-drops.md#what-it-costs) make a deadline hold only while a line from before it is left. So a shopper on the small side who adds a pen, and then removes her mug, has a cart that no longer expires.

**If both sides remove lines, no store can do better.** The small side removes the hat and adds a pen, and the large side removes the mug. If the mug went first, the cart was empty, which drops its deadline, and the pen must stay. If it went last, the pen must expire.
No node hears anything different in the two orders, and only clocks could tell them apart.

**If only one side does, the rows are to blame.** Had the large side removed the mug too, before the pen came, the cart would have been empty. Both removals kill the same dot, so the merged row is the same either way.
To tell them apart, *every* removal must leave something of its own. That includes those of a healthy cluster, on a cart with no deadline, since a deadline may be out of sight.

## Options

Histories of 100,000 in `crates/expiry/src/model.rs` that keep a line longer than one Redis, and after the comma those that lose an add. The trials add a search in which only the small side takes requests.

| | One side | Both sides | Links that change with each request |
|---|---|---|---|
| **No traces** | 956, 0 | 30,201, 0 | 8,551, 0 |
| Traces and a chain (`f45906f0`) | 303, 0 | 30,134, 2 | 8,366, 5 |
| Traces and a relay (`06f2e3b1`) | 349, 0 | 30,147, 0 | 8,390, 0 |

**A trace** is one more dead dot, in a lane of the removal's home. Those commits write them if `TRACES` is set.

**A chain** is a shared counter, which a removal raises if it has seen every trace and leaves a line. A deadline holds if chain and traces have risen alike since it was given.
But a link does not say which deadline it vouches for. In seed 64953 a home raised it for an old one, beside a line that had been removed elsewhere, and that passed for a newer deadline's.

**A relay** is a live record that names its deadlines and all the traces that its home had. It counts while the row has no other trace. That is exact, but:

- The trace stays for good, and takes 4 bytes for each process that has removed a line. An expired key has [40](../docs/guarantees.md) and uses them all. The mark that a sweep leaves beside the epitaph takes about five, and might be given up.
- A relay needs a dot. One that is derived from its value leaves a lane of 11 bytes each time, and an issued one would make each removal ask its home for dots first.
- The four remaining one-sided histories that were read, with the chain, had a removal whose home lacked the line that survived, or the deadline.

Only on paper, and each loses a line:

- **A relay that only degraded removals write.** The large side's removal of the same line is still masked.
- **Traces only where the home knows of a deadline.** A third side that never saw it is masked.
- **Listing the flags again after the heal**, as a renewal does. A flag covers the earlier dots of its lane, so it also hides a degraded removal of any of those that has yet to turn up.
- **The time of each removal.** [Clocks then decide](flags-and-drops.md#options) what is lost.
