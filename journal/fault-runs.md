# Faults on real processes

**The problem.** The simulator tries far more schedules than real processes can, but it has no real sockets, engine, HTTP or
exit path. `testing/harness` covers those, and is only worth its time if its faults really land and its record can be trusted.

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

## A second recorder (2027-01-04)

**It found no wrong answer in 748,000 operations, but some late or refused ones.** One cause of those is fixed.

The simulator and the harness share a checker, and so its blind spots. So someone who had written none of the store wrote a second recorder and
checker from the promises alone. They are a few hundred lines of Python, and were not kept. Every item, set value and object version is unique, so each
must either stay or go. Half of the writes that can carry a key do, and are retried through other nodes: after timeouts, in a race, and up to 30 s after
they were saved. A run loses at most one disk between two settlings, so no loss has an excuse. The faults come from outside the process: signals, firewall
rules, `tc`, and preloaded libraries that slow fsync, step the wall clock, or keep the log's writes back until fsync so that `kill -9` acts as a power cut.
Only delay uses the node's own links. Up to four faults overlap, and a probe discounts the machine's own stalls.

It can fail. On 0.1, 20,784 operations gave 109 doubled items, 49 revived ones, 294 sightings of summed sets and 533 late keyed writes.

*Late* means over 2 s with W healthy nodes in reach. Runs have six nodes unless they say otherwise, and each was made once.

| Run | Commit | Faults | Operations | Late `HSET` | Other anomalies |
|--:|---|---|--:|--:|---|
| 1 | b1bd6d2 | Nine nodes. Creeping, thin, lossy and narrow links; one-way cuts, kills, bursts of pauses | 34,499 | 28 | |
| 2 | 68c26d9 | Nine nodes. A removal; a paused node replaced and woken; cuts, pauses, slow disks | 56,630 | 2 | |
| 3 | 68c26d9 | A cart of 20,000 lines; cuts, kills, pauses, slowness | 29,636 | 10 | |
| 4 | 4d79423 | Wiped, old and replaced disks, among cuts, kills and pauses | 43,454 | 1 | |
| 5 | 4d79423 | Three nodes. Removals, a restarted leaver, a restore drill | 47,000 | 0 | |
| 6 | 4d79423 | Clock steps, no TCP, every link slow, limping processes | 26,127 | 2 | 10 `HSET`s refused |
| 7 | 4d79423 | Three nodes. One is replaced or cloned while it runs on, cut off with another owner | 29,030 | 0 | |
| 8 | 4d79423 | Likewise, or removed | 27,115 | 0 | |
| 9 | 4d79423 | Faults of up to 75 s; a cart of 100,000 lines | 55,906 | 9 | |
| 10 | 32f1406 | Power cuts, also of all nodes, among cuts and slow fsyncs | 38,577 | 6 | |
| 11 | 32f1406 | A disk from before a wipe; leavers killed; clock steps | 36,596 | 1 | |
| 12 | 32f1406 | Hung disks, cuts and slowness, beside 25,000 more operations a second | 27,870 | 20 | 80 late writes, 1 `HSET` refused |
| 13 | 32f1406 | Three processes with one name; drills seeded with live nodes | 25,028 | 0 | |
| 14 | 32f1406 | Partial cuts and slowness, beside 6,000 more a second | 32,266 | 6 | 3 late writes |
| 15 | 32f1406 | Nine nodes, N=6, R=4, W=3. Leavers, wipes, a replacement | 32,298 | 0 | |
| 16 | 32f1406 | A process put back to a snapshot | | | Void: the kernel's sockets were not put back, and hung it |
| 17 | c614f04 | Most of the above, with equal sets sent twice | 39,061 | 28 | |
| 18 | 74b543e and the fix | As 14 | 32,647 | 2 | |
| 19 | The same | Most of the above, and no UDP | 32,853 | 1 | 1 `HSET` refused |
| 20 | The same | As 8, and three processes with one name | 22,216 | 0 | |
| 21 | dd3156f | Power cuts, wiped, old and replaced disks, clock steps, a drill | 37,594 | 0 | |
| 22 | dd3156f | As 20, without the removal | 17,041 | 0 | |
| 23 | dd3156f | Three nodes. Nine wiped or old disks in a row | 24,524 | 0 | |

In all, 278,031 saved things had to stay and did, 127,491 had to go and did, and 148,756 reads had to be fresh and were. The owners agreed at the end of
every run. `scripts/faults` had no anomaly either: 191,695 operations on 68c26d9, and 664,572 with `--rush --redis 0.33` on 32f1406.

Two of the new checker's rules were wrong. It took strict reads that were refused during a catch-up for anomalies (146 in run 2), which nothing promises
against. And it expected `HINCRBY` to report what it added, though another client had set the line meanwhile (3 in run 14).

- **A stream kept the timeout that it was dialled with** (run 14; fixed in db5ce1c). One that was dialled over a slow link outlived a later cut, and
  then sat out TCP's backoff. A 4 KB put just after a 7.5 s cut took over five seconds; now it takes no longer than any other. We first tried to
  reproduce that with a cut alone, and failed: it takes slowness, and then a cut. A stream that stalls while its path still counts as slow can wait as before.
- **`HSET` can be late**, by up to ten seconds. Its read settles for any copy after a second, but a large cart's labels are then fetched with no such
  deadline, and the write has its own two seconds. Giving up sooner would have it lose to a larger value that it did not see. Not fixed.
- **`HSET` is refused after a pause** of a second, if its key has changed meanwhile. A process that only limps, and a step of the wall clock, count as pauses.
- **A backlog makes writes late** (run 12). Of the 80, 79 went through one node in the four seconds after four disks had hung for ten, and its reads were
  as slow. That looks like the queue at the door, which overload allows, but we did not prove it.
- **A pause during an outage stops strict reads.** With one data center down, a node that stands still for 2.5 s cannot prove that it was not reverted,
  and does not vote while that data center stays down. Every strict read of its keys then fails, where 0.1 answered them. This came from a separate script.
