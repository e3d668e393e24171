---
topic: Wrong answers
summary: "quorum reads are now the default."
---

# A machine that was suspended with its clocks read stale data

*2027-01-05. Status: fixed.*

## How it showed

One node of three was suspended for three seconds with its clocks, as a hypervisor suspends a machine. Meanwhile the others saved changes to
twenty carts. When it resumed, its reads showed removed items and were not degraded. An `HSET` and an `HDEL` there were confirmed, and had no effect.

## Cause

By default an owner answered reads alone, under [leases](../leases.md). A lease ends by the holder's own clock. If that clock stood still, the holder takes
an old lease for a running one. No node that answers alone can know that this has happened.

## Fix

Quorum reads are the default. A read then hears from a second owner after it began, and relies on no clock.

`--reads local` stays, for operators who know that their clocks never stop or jump. Its help, the cluster file and the documents state that assumption.
An existing cluster file keeps what it says, so [the changelog](../../CHANGELOG.md) tells operators what to edit.

## Tests

`init_chooses_quorums_that_overlap_and_reads_that_need_no_clock` holds the default. The fault runs on real processes, `promises_hold_while_…`, used to
cover only leases. Each now runs with quorum reads, and again with leases.

## Cost

Every read crosses to a second data center. In [earlier runs](../results/cost.md) of the holiday workload that took read p99 from 4 ms to about 55,
which misses the target of 50. Writes are quicker, since they no longer wait for the farthest data center, or for a silent owner's lease to end.

## Independent attack

The first case was run again, with clocks that stop and with clocks that run on, and no read was stale. A cluster file that does not name `reads` gets quorum reads, and no example or deployment chooses local ones.
