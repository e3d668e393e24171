# Seconds behind

*2027-01-10. Status: current.*

**Decision.** For each source, a node notes when it last had all that the source had. While a pull has found rows that differ, the time since then is `cartwheel_behind_seconds`. From 10 s the node is not settled. The code is in `protocol/src/repair/lag.rs`.

## The problem

After a heal, a data center with a quarter of its rows called itself settled. Only its sources knew that it had yet to pull, so they were the ones shown as catching up.

## Why no exact age

That needs times in the change log and in its pages, which changes the disk and the wire for a figure that decides nothing. The estimate is an upper bound: after an hour's split with writes only in its last minute, it says an hour.

On nine real nodes, one data center was cut off for about half a minute, and then pulled slowly. With 1,659 of 20,000 rows, its nodes each said 34 s and the others 0.

## Not done

- The note is in memory, so a node that was down counts from its start.
- Partitions that are walked or shipped have their own gauges, and do not count.
- The sources still show as catching up, too. There is no time left by data center, and no plot on the dashboard.
