# Old actors are not shed

**Problem.** A row keeps a run for every lane that ever wrote to it, so it grows with restarts and churn, and a deleted key never
shrinks to nothing. [docs/results/simulation.md](../docs/results/simulation.md) has the growth over a simulated year.

**The sketch.** Actors carry an epoch. Once every member vouches that nothing older than H is undelivered, a row drops its old dead
dots and keeps the number H: older, and not live here, means dead.

**Model.** For one old dot that is a single step, *stamping*, in which a copy that has not seen the dot takes it for dead.
`testing/sim/tests/shedding.rs` searches every schedule of three homes, a stand-in with a late hint, and disks that are swapped, for one
in which a home stamps while another node still holds a saved write.

| A home may stamp when | Shortest loss |
|---|---|
| every member has vouched that it holds no hint (the sketch) | No fault but a lost message: a home missed the write, and no hint was made for it |
| and it has since synced with every other home | One old disk: it syncs with b, is rolled back, then syncs with c |
| and has done so in this run | Two lost disks: the write moves from b to c between its syncs with c and b |
| and each of those had itself caught up | None with up to four lost disks (167,063 states). But both of the write's disks may be away while the members vouch, as when a node starts without its volume, and one may then come back |

**Decision: left out.** The last row is the one that no guard can close. When that disk returns, its dot is older than the horizon and
unknown to everyone. Either it was deleted long ago or it was never delivered, and the record that would tell is what was shed. To take
it for dead loses a saved write (P1); to take it for live revives a deleted one (P4). A removed node that comes back with a write that
only it holds is the same case, and today Cartwheel gets both right.

One can argue that a disk which was away for a whole epoch did not "survive", and accept the loss. That would be a change to the
promise, so it is not ours to make quietly. We also did not build it, so we do not know its cost; it needs three cluster-wide barriers in
each epoch (no write or retry under way, no hint, every partition synced), any dead node stalls them all, and a page of an object could
not carry a horizon.

**Wrong guess.** We first thought that old disks alone made it impossible. They do not: the fourth guard handled all that we searched.
