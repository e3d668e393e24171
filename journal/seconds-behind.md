---
topic: Clients and operators
summary: "a node counts from when it last had all that a source had, since the log has no times."
---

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
- Time left needs a pull of three pages or more, and leaves out hints that are listed and what is written meanwhile.

## Time left, and the sources

The age only grows until a pull ends, so it says nothing of the time left. Hints were no better, since they stay flat until the end. But a long pull has a goal in its source's log, and so a distance in commits. The node divides that by its pace over the last 10 to 20 s.
With 100,000 carts missed and a low pace, `status` said 40, 37, 37, 29, 16 and 9 s at intervals of 6 s, and the pull ended 32 to 38 s after the first.

A source that waits for a returning member to pull is now `sending`. It stays unsettled, since `status --wait` counts on that. We watched the dashboard in Chromium through that cut and its rejoin, and after a reload.
