# A line outlives the deadline that came with it

*2027-01-10. Status: open.*

## How it showed

Seed 4500000000017 of the random search. We do not know whether it is older than the [steps of removals](traces-of-removals.md), since any change gives each seed another run.

| Seconds | |
|---|---|
| 10.10 | In a cut, `b1` is put back to a snapshot |
| 10.44 | Through `b1`, write 224 adds `e54` with a lifetime of 64 ms. Write 226 removes `e49` |
| 10.54 | The cut heals |
| 10.58 | Through `b2`, from the other side, write 232 adds `e58` with a lifetime of 222 ms. It is not degraded |
| 11.27 | A read hides the older lines, and still shows `e58` |

## A guess

Write 232 had missed a degraded write, so its deadline [holds only while a line from before it is left](flags-and-drops.md#what-it-costs). The first deadline took all of those. But a line that came with a deadline should count as such a line. We have not checked that, or whether the snapshot matters.
