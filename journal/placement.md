# Placement

**Problem.** The fullest node decides how many machines a cluster needs, and every partition that moves needlessly
is 600 MB on the wire. Targets at 200 nodes a data center: fullest at most 1.21× the mean, movement at most 1.2× the
least possible. Placement must be a pure function of the member list, or concurrent joins would need a leader.

**First version.** The starting design: 256 virtual nodes a member, partitions hashed onto the circle, a cap of 1.2.
Its model gives 1.21× and 1.12×.

**What went wrong.** Hashing the partitions scatters neighbouring Redis slots over different nodes. With three nodes a
data center `CLUSTER SLOTS` had about 11,000 ranges, some 900 KB, and stock clients fetch it again after every failure.
We had only thought about 200 nodes, where nothing can be done about that.

**Change.** Partitions are evenly spaced round the circle, and take their seats in a scattered order (in plain order, the
members near the end would do all the overflowing). Even spacing also removes one of the two sources of imbalance, so a
tighter cap became affordable. Sixty joins and leaves at 200 members, 16,384 partitions
(`cargo test -p cartwheel-ring -- --nocapture`, with `CAP_PERCENT` changed):

| Cap | Fullest / mean | Moved / least possible |
|---|---|---|
| none | 1.313 | 1.000 |
| 1.20 | 1.208 | 1.047 |
| **1.15** | **1.160** | **1.119** |
| 1.12 | 1.129 | 1.130 |
| 1.10 | 1.111 | 1.350 |

**Choice.** 1.15. 1.12 looks better still, but it is one step from the cliff, and where the cliff lies depends on the names.

**Cost.** With a cap, one member's coming can move a partition between two others. That is the extra 12%, and it is why
catching up cannot assume that the previous home is simply the next node on the circle (`catching-up.md`).
