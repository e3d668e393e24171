---
topic: Reads and writes
summary: "a holder fences its writes on W voters, so a read's cost in an outage follows present trouble only."
---

# A holding ends once enough voters have its writes

*2027-01-10. Status: current. It amends [homes and holders](homes-and-holders.md) and [the slow clock](saturated-clusters.md).*

**Decision.** A holder whose short writes have stopped sends a *fence*, an empty write, to the owners that have pulled them. If the answers would make a write full, the holding ends, although an owner is still away.
The holder keeps its hints, watches those voters, and holds the writes again if none is left. This begins at level 14.

## The problem

[Six hundred nodes stopped serving](where-the-time-goes.md#the-long-run-failed) in an outage, and a restart did not help. An outage leaves no spare voter, so one late owner makes short writes. Only all three owners could end the holdings that those began.
So holders piled up until the heal: about 29 for each set of owners. Backers hid them, but not beside a late backer, after a restart, or on a slow clock. [The bug's entry](bugs/holders-pile-up-in-an-outage.md) has the counts.

## Why a fence is as good as a full write

Each owner that is asked has confirmed a pull of the rows, and counts only if it answers in that same run. Its answer is the acknowledgement of a write, and goes through the same wait for the disk and the timekeeper.
The answers must meet a write's rules: one ring, within 2 s, with every partner and every lessee. A read that began earlier still asks the holder, which still has the rows.

A full write is promised less than a degraded one, in three ways. Each needed more.

| Hazard | What was done |
|---|---|
| A write with `w=3` is promised to `r=1` | Each short write names its `w`, in the byte that had only the audience. Each episode keeps the largest, on disk too, and needs so many voters |
| Both voters lose their disks, and vote again by the third. The stand-ins' copies are still in reach | The holder remembers the voters and their runs. When none is left, it holds again. When one is lost, it fences again without holding |
| A new cut leaves a stand-in with the third owner, whose degraded reads then go backwards | Silence counts as loss. An idle holder probes the voters every 300 ms |

A first read had relied on a holder's letting go only once every owner had the row, and so asked one voter again. It now discards every vote from before it knew the holders.

## Options

| Design | Verdict |
|---|---|
| Fences | Chosen |
| A flag, "this write needs all owners", for the whole node | The first trial. One such write stopped all of a node's fences, and a rolling change of W made the flag false |
| Readers are told of fenced holdings and their voters, and skip them | Exact, with no probe. But every read would still look through all past trouble |
| Holdings for each key | Every new key needs an announcement |
| Only the fixed stand-ins hold | Refuses writes with W nodes in reach |

Only the first two were built.

## Off the slow clock

A saturated node's clock runs at down to 1/128, so a pull that takes two seconds took over four minutes. Fences go by real time. And whenever the clock has lost 20 ms, that time is given back to the notices that a quiet episode waits for,
to the pulls from holders, and to the pacer at its floor. Other pulls stay slow. With every clock at 1/128, a story's holdings end within 10 s, and do not without this.

## What it costs

- The next short write waits for an announcement, as a first one does. So an episode must have been quiet for 1 s, and for 10 ms more for each member beyond 25 if all must be told. That is 7 s at 600.
- Of 1,300 fresh outage seeds, 37 had a late write, against 28 before. That is within chance, though the first cost points the same way. None had any other failure.
- Up to seven probes a second for each set of owners with stowed writes, while neither voter is heard otherwise.
- A node that loses its links holds all its stowed writes again, and tells their audience. It names a voter as backer, so reads do not ask it.
- A read with no voter to spare waits for a late backer, even where a cover could have answered with the holders. Hurried reads do not.

## What is left

- Writes with `w=3`, those of the small side, and those from before level 14 are held until the heal. Backers hide them.
- A holder that is cut off from both voters finds that out by its own clock, which may be slow. A read could miss the write only if both also lose their disks and vote again before that, while the reader reaches both sides.
- Outposts, the search for prompt disks and the rests for crowds of holders may now be needless. Only a run on many machines can show that.
