# Rejoin, hot carts and churn

*These runs are from version 0.1 or earlier. See [where the results stand](README.md).*

Each is one command on real processes: `bench/scenario --help`. Each page below begins with its command. All have regional links,
every answer checked, and the history checker's shoppers beside the load. `crates/cartwheel/tests/scenarios.rs` runs short
versions, which check counts and bytes and no times.

The full-length runs went two at a time on one 32-core machine, on separate cores but one disk. Each figure is from one run.
Misses are in bold.

No run gave a wrong answer or lost a write.

## A data center rejoins

Nine nodes with one core each, 11,667 operations a second a node. The data center that goes is the central one, which leaves the
slowest quorum: 28 ms.

| | Commit | Refused | Replicas agree (600 s) | Replay bytes (3×) | Read / write p99, worst window (50 / 100 ms) | The same, whole run |
|---|---|---|---|---|---|---|
| [Powered off, 20 minutes](rejoin-off.md) | 1b83ed2 | 0 of 142M | 39 s | 1.89× | **88 / 147** | 44 / 50 |
| [Cut off and serving, 20 minutes](rejoin-cut.md) | 1b83ed2 | 0 of 142M | 72 s | 2.80× | **104 / 142** | 39 / 43 |
| [New keys only, 40 s](rejoin-new-keys.md)¹ | bc8e6d5 | 0 | 35 s | 2.42× | 48 / 55 | 42 / 48 |
| [The same with pacing off](rejoin-new-keys-unpaced.md)¹ | bc8e6d5 | 0 | 23 s | 2.26× | **69** / 78 | 47 / 52 |

¹ At two thirds of the rate.

- With the power off, 118 of 135 windows met both limits, and in the cut 131. Both miss at the moment of the failure (reads 53 and 63 ms) and
  in the first window after it ends. Two more in each are stalls of the disk, which the two clusters logged at the same times. The other
  thirteen, all with the power off, had reads of up to 73 ms while each core carried 17,500 a second; we did not find why.
- 36 million writes left 741,000 hints. With new keys, hints doubled from 0.6 to 1.2 million at the full rate while the largest node grew by 6 to 12 MB.
- At the new-keys rate, 10 million keys a node drain in 22 minutes (limit: 120). That is extrapolated from 270,000 a node.
- Pacing costs half as much time again, and takes the worst read p99 after healing from 69 ms to 48.
- **New keys at the full rate miss by far.** Two paced runs had reads of **453 and 1,507 ms**, and two unpaced ones **397 and 1,188**. The slowness begins in
  the outage, before there is anything to pace, so we take it that one core cannot do 17,500 a second of these. They refused nothing, sent 2.1 to 2.2×, and agreed within 60 s.
- [With a cap of 0.3 MB/s](rejoin-cap.md) the busiest link carried 0.2, and a replay of 16 MB took 60 s. In the simulator, with 9 and 36 nodes
  under 40 kB/s, it carried at most 35, where earlier code [carried 127](../pacing.md). That one is a test.
- Earlier code did worse. In the cut, 9a7e623 refused 177,522 requests and sent 5.53×; 7ab1fd2 sent 4.16×, with reads of 272 ms.
  What replay sends is in [the journal](../background-bytes.md).

## A hot cart

5,000 writes and 5,000 reads a second through 30 nodes on twelve cores for ten minutes, with a split and an issuer killed, at bc8e6d5.
Nothing was refused.

| | Context, minute 2 and minute 10 (4,096 B, no larger) | Most on a stand-in | Worst read / write p99 | Other carts | Median window | Windows over a limit |
|---|---|---|---|---|---|---|
| [20 items](hot-cart.md) | 1,188 and **1,479** | 1,787 | **75** / 82 | **68** / 67 | 34 / 41 | 2 of 60 |
| [Ever-new items](hot-cart-new-items.md) | 2,219 and **2,699** | 2,316 | **113 / 124** | **92** / 90 | 37 / 44 | 2 of 60 |

- The lines that were only added to ended between 2,107,319 and 2,107,321 units, as they had to: two adds were sent again when the issuer died.
- The context steps up when an issuer is replaced, because [old actors are not shed](../shedding.md).
- Ever-new items used to collapse once the cart was behind. [Convoys](../convoys.md) cured that. An earlier run, at 85a8340, had reads
  of 56 ms. Starved on four cores, 100 s held its rate and refused nothing, though its context reached **4,856 bytes**.

**The limit for one cart** (aim: 50,000 writes a second) is at least 329,000 with 20 items: three runs took 340,000, 329,000 and
341,000 through thirty nodes on nine cores, beside 0.3 reads for each, with a write p99 of 43 ms or less. With ever-new items, twelve
nodes took 58,000, 63,000 and 57,000. [Hot objects](hot-object.md) have their own page.

    bench/holiday --workload hot-cart --nodes-per-dc 10 --reads-per-write 0.3 --in-flight 12000
    bench/holiday --workload hot-cart-new-items --nodes-per-dc 4 --reads-per-write 0.3 --in-flight 12000

## Churn

Twelve nodes. Three rounds of two overlapping changes, then ten changes at once. Nothing was refused in any run.

| | Commit | Operations a second | Bytes sent over bytes that changed owner (1.2×): rounds; burst | Worst read p99: rounds; burst |
|---|---|---|---|---|
| [30 an hour, 6 million carts](churn.md) | bc8e6d5 | 105,000 | 1.20, 1.19, **1.25**; **1.33** | **88; 104 ms** |
| Rounds 35 s apart, 2.5 million carts | 85a8340 | 20,000 | 1.16, 1.15, 1.17; **1.21** | **56; 93 ms** |
| The same; the traffic ended before the burst | 85a8340 | 52,000 | 1.19, 1.16, **1.23** | **122 ms** |
| Earlier code, starved of CPU | 7ab1fd2 | 20,000 | **1.35, 1.39, 1.53; 1.46** | **40 s** |

In the first, 62 of 81 windows met both limits; every miss came within 90 s of a change, and writes met theirs throughout. The ratio rises with the
traffic, probably because rows that change during a move are sent again. In the burst, a read whose homes are all new takes a second round trip. The 40 s was one stall,
which did not come back on quiet cores, with that code or this. [The journal](../background-bytes.md#moves) has the attempts.

Nodes that gained no partition fetched under 0.1% as many rows as moved. One join in each run is killed a third of the way through its
move. Trees are never rebuilt because no code does so; nothing here measures that. At 200 nodes a data center the fullest holds 1.16× the
mean, and 1.12× the least possible number of partitions move ([placement](../placement.md)).

## Repair

[One in a thousand of a million carts differs](repair.md) (85a8340). Repair sent 2.81× their size, hashes included (target: 3×), and took 4 s.
Three more runs gave 2.82, 2.81 and 2.81×. An idle node sends 1.3 kB a second, and uses 0.4% of a core.
