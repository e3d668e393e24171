# Faults on real processes

**The problem.** The simulator tries far more schedules than real processes can, but it has no real sockets, engine, HTTP or
exit path. `crates/harness` covers those, and is only worth its time if its faults really land and its record can be trusted.

## Choices

| Need | Chosen | Passed over |
|---|---|---|
| No process left behind | A shell leads the nodes' process group, and kills it when its input closes | A parent-death signal fires when the spawning *thread* ends, and tests start nodes from short-lived threads |
| Cuts and delay | The node's own `--allow-faults` links | Firewall rules need root and cannot delay. The price: a node restarted inside a cut can send for a few milliseconds before it is told |
| A disk that cannot be written | Both a filled tmpfs, where we may mount one, and a file size limit of zero | Either alone. The limit gives the wrong error code, and a full disk often does not bite: in some runs the node wrote on into space that it had reserved |
| An HTTP client | Ninety lines of our own | A library that resends by itself, or cannot tell "never sent" from "no answer", falsifies the record |
| Racing retries | One keyed write in twenty is abandoned after 1 ms and sent elsewhere; one saved write in ten is sent again | Waiting for faults to cause retries gives a handful a run |

**Wrong guess.** Damage first went to random offsets, "as on a real disk". The commit log is mostly padding, so that often hit
nothing. It now aims at bytes that are not zero.

## What the runs found

Nine runs of `cartwheel-faults run` on a busy shared machine, with 3, 6 and 9 nodes, N = 3 and 6, and rests from 0.3 s to 5 s
between troubles: nearly two million operations, and no wrong answer. One broke down, because a leaver never exited while its clients
kept it busy (see [bugs.md](bugs.md)). The short tests had missed that: at 400 operations a second there is always a quiet moment.

They did not find the stale reads around ring changes that the simulator and a reading of the code did. Those need two or three
rare events to meet, and these runs cause one trouble at a time.

## Again, after the last fixes

`scripts/faults --rate 2000 --shoppers 90` on 9074595, with new seeds, once each, side by side on a busy shared machine. Each went
through all 23 troubles.

| Options | N | Operations | Anomalies | Writes saved | Excused by a lost disk | Fresh reads | Retries held to once / allowed to double | Worst p99 of a trouble, read / write |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `--seed 4103` | 3 | 386,769 | 0 | 183,516 | 14,530 | 170,989 | 7,978 / 7,085 | 701 / 268 ms |
| `--seed 4106 --replicas-per-dc 2` | 6 | 445,237 | 0 | 212,509 | 16,826 | 191,292 | 7,284 / 9,999 | 419 / 306 ms |

Two troubles were mild at N=6: the full disk degraded no write, and the deleted file was one of the engine's option files. The shoppers
speak only HTTP. Neither run says anything of syncing, or of P5's 50 ms.

Two fixes followed, to leaving and to catching up. One more run at N=3, on 1ad0180, had no anomaly in 183,849 saved writes.

## On the final code

**The workload had gone blind.** Convoys changed how every request travels, and the fault runs passed. But the nodes' counters showed
that 7 of 366,000 requests had shared one: twenty busy keys over nine nodes are not hot. `--rush` sends all the shoppers to one key at
the same instant, and `--redis` sends some through the door that no fault run had used. The usual workload is as it was.

Each run is of all 23 troubles on bc8e6d5, once, on a rented machine with eight cores. The first is
[the published report](../docs/faults/report.md). The same six had no anomaly on 1b83ed2 either.

| Options | N | Operations | Anomalies | Writes saved | Excused by a lost disk | Reads / writes that shared a convoy | Worst p99 of a trouble, read / write |
|---|--:|--:|--:|--:|--:|--:|--:|
| `--rate 2000 --shoppers 90` | 3 | 385,045 | 0 | 183,653 | 14,709 | 7 / 6 | 259 / 128 ms |
| The same, `--replicas-per-dc 2` | 6 | 452,937 | 0 | 216,636 | 17,402 | 4 / 3 | 353 / 386 ms |
| The first, `--redis 0.5 --hold 8 --seed 5` | 3 | 495,108 | 0 | 231,051 | 18,695 | 14 / 2 | 288 / 239 ms |
| `--rush --redis 0.33 --rate 2500 --shoppers 360 --seed 3` | 3 | 724,266 | 0 | 338,169 | 27,226 | 100,801 / 66,490 | 977 / 1,833 ms |
| `--rush --redis 0.5 --rate 2500 --shoppers 360 --replicas-per-dc 2 --seed 4` | 6 | 868,282 | 0 | 406,562 | 31,980 | 80,288 / 37,511 | 1,006 / 1,846 ms |
| `--rush --redis 0.33 --rate 5000 --shoppers 720 --seed 6` | 3 | 1,477,127 | 0 | 689,769 | 54,952 | 285,411 / 249,522 | 403 / 2,045 ms |

The write p99s near two seconds are from pausing seven nodes of nine: over 1% of those writes were sent to a paused node, and waited for it.
They were 0.5 to 0.7 s on 1b83ed2, so we suspected the last fix, which acts on waking. But two runs on 03c7ee1 also gave 1.8 s.

The HTTP shortcut was compared with hyper, on 20,000 damaged pipelines sent to each. Thirteen differed, and only in whether a last,
malformed request got a 400 before the connection closed.

## Overload: a miss

`scripts/faults overload --seconds 20`: six nodes on two cores, one node down, first a closed loop and then twice its rate. The
target is to keep 80% of the goodput. Other work shared those cores, so the figures per CPU-second say more.

| Commit | At saturation, ops/s | At twice that | Kept | Per CPU-second | Largest node, MiB |
|---|--:|--:|--:|--:|--:|
| 226ace7 | 67,040 | 47,216 | 70% | not taken | 289 |
| 226ace7 | 61,086 | 55,404 | 91% | 79% | 318 |
| 226ace7 | 62,671 | 48,655 | 78% | 84% | 308 |
| 81785f7 | 87,087 | 47,089 | 54% | 60% | 201 |
| 81785f7 | 68,180 | 50,521 | 74% | 77% | 197 |
| 81785f7 | 48,276 | 56,447 | 117% | 106% | 193 |
| 2ff4509 | 62,266 | 52,215 | 84% | 92% | 179 |
| 2ff4509 | 57,044 | 58,075 | 102% | 104% | 177 |
| 2ff4509 | 65,803 | 50,456 | 77% | 84% | 188 |

Memory levels off after about ten seconds, and no run refused, lost or misreported anything. Goodput fell short in four of the
first six runs. The last three came after [admission](admission.md) was changed, and ran at once, each on cores of its own, beside another
benchmark; their memory is the last second's. One of the three still falls short. [It was mended later](convoys.md#twice-saturation).
Three runs on bc8e6d5, on a rented machine of their own, kept 121, 108 and 104% of 90,000 to 102,000 operations a second, in at most 133 MiB.
