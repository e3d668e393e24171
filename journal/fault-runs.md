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
through all 23 troubles. The first is [the published report](../docs/faults/report.md).

| Options | N | Operations | Anomalies | Writes saved | Excused by a lost disk | Fresh reads | Retries held to once / allowed to double | Worst p99 of a trouble, read / write |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `--seed 4103` | 3 | 386,769 | 0 | 183,516 | 14,530 | 170,989 | 7,978 / 7,085 | 701 / 268 ms |
| `--seed 4106 --replicas-per-dc 2` | 6 | 445,237 | 0 | 212,509 | 16,826 | 191,292 | 7,284 / 9,999 | 419 / 306 ms |

Two troubles were mild at N=6: the full disk degraded no write, and the deleted file was one of the engine's option files. The shoppers
speak only HTTP. Neither run says anything of syncing, or of P5's 50 ms.

Two fixes followed, to leaving and to catching up. One more run at N=3, on 1ad0180, had no anomaly in 183,849 saved writes.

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
