# A write can be late after its coordinator's clock has jumped

*2027-01-05. Status: open.*

## How it showed

In `crashes` with seed 340111, three clocks jumped 45 days, and one write through each of those nodes, begun 1.8 to 1.9 s later, took 2.3 to 2.4 s.
In `disks` with seed 340104, a clock that was a day behind was put right, and a write through that node 2.2 s later took 2.5 s. The machine's load average was about 100, so the jumps may not be the whole cause.

## Cause

Not traced.

## Fix

None has been tried.

## Tests

None yet. In 144 simulated runs, with and without a node down, one or three clocks jumped 45 days, and no add in the next 4 s took over 0.9 s. Those runs had no slow processors or disks.

## Cost

None yet.
