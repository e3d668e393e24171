---
topic: Testing
summary: "millions of recorded operations gave no wrong answer, though an independent recorder found late and refused ones."
---

# Injecting faults into real processes

*2027-01-04. Status: current. The runs are a record, and each names its commit.*

**Decision.** Beside the simulator, we run real node processes under load while killing, pausing, cutting off and
damaging them. Clients record everything that they send and receive, and [the history checker](history-checker.md)
judges the record. Because the two share that checker, we also have the promises tested by a recorder written
independently.

## The problem

The simulator tries far more schedules than real processes can, but it has no real sockets, storage engine, HTTP server
or exit path. `testing/harness` covers those. It is worth its time only if its faults really take effect and its record
can be trusted.

## Choices

| Need | Chosen | Passed over |
|---|---|---|
| No process is left behind | A shell leads the nodes' process group, and kills the group when its input closes. | Linux's parent-death signal fires when the spawning *thread* ends, and tests start nodes from short-lived threads. |
| Cuts and delay | The node's own simulated links (`--allow-faults`). At first, a node restarted inside a cut could send for a few milliseconds before it was told; [it now starts with its links](pacing.md#why-moves-ran-at-the-slowest-pace). | Firewall rules need root, and cannot add delay. |
| A disk that cannot be written | Both a filled tmpfs, where we may mount one, and a file size limit of zero. | Either one alone. The limit gives the wrong error code, and a full disk often has no effect, because the node writes into space that it reserved earlier. |
| An HTTP client | Ninety lines of our own. | A library that resends by itself, or cannot tell "never sent" from "no answer", would falsify the record. |
| Retries that race | One keyed write in twenty is abandoned after 1 ms and sent to another node. One saved write in ten is sent again. | Waiting for faults to cause retries gives only a handful in a run. |

## The first runs

We made nine runs of `cartwheel-faults run` on a busy shared machine, with 3, 6 and 9 nodes, N of 3 and 6, and 0.3 to 5
s between faults. Nearly two million operations gave no wrong answer. One run broke down because a leaving node never
exited while its clients kept it busy. The short tests had missed that, since at 400 operations a second there is always
a quiet moment.

These runs did not find the stale reads around ring changes that the simulator and a reading of the code found. Those
need two or three rare events to coincide, and these runs cause one fault at a time.

After the fixes we ran `scripts/faults --rate 2000 --shoppers 90` twice at `9074595`, side by side on a busy machine.
Each run went through all 23 kinds of fault.

| Options | N | Operations | Anomalies | Writes saved | Writes excused by a lost disk | Reads that had to be fresh | Retries held to once / allowed to double | Worst p99 in any fault, read / write |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `--seed 4103` | 3 | 386,769 | 0 | 183,516 | 14,530 | 170,989 | 7,978 / 7,085 | 701 / 268 ms |
| `--seed 4106 --replicas-per-dc 2` | 6 | 445,237 | 0 | 212,509 | 16,826 | 191,292 | 7,284 / 9,999 | 419 / 306 ms |

Two faults were mild at N = 6: the full disk degraded no write, and the deleted file was only one of RocksDB's option
files. These clients used only HTTP, and neither run says anything about fsync or the 50 ms target. Two more fixes
followed, to leaving and to catching up, and one more run at `1ad0180` had no anomaly in 183,849 saved writes.

## Version 0.1

[Batching by key](convoys.md) changed how every request travels, and the fault runs still passed. But the nodes'
counters showed that only 7 of 366,000 requests had shared a batch, so the runs were not testing it. We added `--rush`,
which sends all clients to one key at the same instant, and `--redis`, which sends a share of them through the Redis
protocol.

Each row is one run of all 23 faults at `bc8e6d5`, on a rented machine with eight cores. The first is [the published
report](results/faults.md). The same six had no anomaly at `1b83ed2` either.

| Options | N | Operations | Anomalies | Writes saved | Writes excused by a lost disk | Reads / writes that shared a batch | Worst p99 in any fault, read / write |
|---|--:|--:|--:|--:|--:|--:|--:|
| `--rate 2000 --shoppers 90` | 3 | 385,045 | 0 | 183,653 | 14,709 | 7 / 6 | 259 / 128 ms |
| The same, with `--replicas-per-dc 2` | 6 | 452,937 | 0 | 216,636 | 17,402 | 4 / 3 | 353 / 386 ms |
| The first, with `--redis 0.5 --hold 8 --seed 5` | 3 | 495,108 | 0 | 231,051 | 18,695 | 14 / 2 | 288 / 239 ms |
| `--rush --redis 0.33 --rate 2500 --shoppers 360 --seed 3` | 3 | 724,266 | 0 | 338,169 | 27,226 | 100,801 / 66,490 | 977 / 1,833 ms |
| `--rush --redis 0.5 --rate 2500 --shoppers 360 --replicas-per-dc 2 --seed 4` | 6 | 868,282 | 0 | 406,562 | 31,980 | 80,288 / 37,511 | 1,006 / 1,846 ms |
| `--rush --redis 0.33 --rate 5000 --shoppers 720 --seed 6` | 3 | 1,477,127 | 0 | 689,769 | 54,952 | 285,411 / 249,522 | 403 / 2,045 ms |

The write p99s near two seconds come from pausing seven nodes of nine: over 1% of those writes were sent to a paused
node, and waited for it.

We also sent 20,000 corrupted request pipelines to both [the HTTP shortcut](http-shortcut.md) and hyper. Thirteen
results differed, and only in whether a final malformed request got a 400 before the connection closed.

## Overload

`scripts/faults overload --seconds 20` runs six nodes on two cores with one node down. It finds the rate that saturates
them, and then offers twice that rate. The target is to keep 80% of the peak. Figures are the median and range of three
runs. Other work shared the cores in the first three rows, so the share per CPU-second is the better guide there.

| Commit | At saturation, thousands a second | At twice that | Share kept | Share kept, per CPU-second | Largest node, MiB |
|---|---|---|---|---|---|
| `226ace7` | 62.7 (61.1–67.0) | 48.7 (47.2–55.4) | 78% (70–91) | 79–84% (two runs) | 308 (289–318) |
| `81785f7` | 68.2 (48.3–87.1) | 50.5 (47.1–56.4) | 74% (54–117) | 77% (60–106) | 197 (193–201) |
| `2ff4509`, after [admission](admission.md) was changed | 62.3 (57.0–65.8) | 52.2 (50.5–58.1) | 84% (77–102) | 92% (84–104) | 179 (177–188), in the last second |
| `bc8e6d5`, after [a further fix](convoys.md#twice-saturation), on its own machine | 90–102 | | 108% (104–121) | | at most 133 |

Five of the first nine runs missed the target, and the last three met it. Memory levels off after about ten seconds, and
no run refused, lost or misreported anything.

## An independent recorder

The simulator and the harness share a checker, and so they share its blind spots. After the fixes that followed version
0.1, a second recorder and checker were written apart from the store, from the promises alone. **It found
no wrong answer in 748,000 operations, but it did find late and refused ones.**

It was a few hundred lines of Python, and was not kept. Every item, assigned value and object version that it writes is
unique, so each must either stay or go. Half of the writes that can carry an idempotency key do, and are retried through
other nodes: after timeouts, in a race, and up to 30 s after they were saved. A run destroys at most one disk before the
cluster settles again, so no lost write has an excuse. Except for delay, the faults come from outside the process:
signals, firewall rules, `tc`, and preloaded libraries. Those libraries slow down fsync, step the wall clock, or hold
the log's writes back until fsync so that `kill -9` acts as a power cut. Up to four faults overlap, and the machine's
own stalls are measured and discounted.

We know that this checker can fail. Against version 0.1, 20,784 operations gave 109 doubled items, 49 revived ones, 294
reads that showed sets added together, and 533 late keyed writes.

Each run below was made once, with six nodes unless it says otherwise. *Late* means over 2 s with W healthy nodes in
reach.

| Run | Commit | Faults | Operations | Late `HSET`s | Other anomalies |
|--:|---|---|--:|--:|---|
| 1 | `b1bd6d2` | Nine nodes. Links that slow gradually, are thin, lose packets or have a small MTU; one-way cuts, kills, bursts of pauses | 34,499 | 28 | |
| 2 | `68c26d9` | Nine nodes. A removal; a paused node replaced and then woken; cuts, pauses, slow disks | 56,630 | 2 | |
| 3 | `68c26d9` | A cart of 20,000 lines; cuts, kills, pauses, slowness | 29,636 | 10 | |
| 4 | `4d79423` | Wiped, old and replaced disks, among cuts, kills and pauses | 43,454 | 1 | |
| 5 | `4d79423` | Three nodes. Removals, a restart of a node that had left, a restore drill | 47,000 | 0 | |
| 6 | `4d79423` | Clock steps, no TCP, every link slow, slow processes | 26,127 | 2 | 10 `HSET`s refused |
| 7 | `4d79423` | Three nodes. One is replaced or cloned while it keeps running, cut off with another owner | 29,030 | 0 | |
| 8 | `4d79423` | As 7, or the node is removed | 27,115 | 0 | |
| 9 | `4d79423` | Faults of up to 75 s; a cart of 100,000 lines | 55,906 | 9 | |
| 10 | `32f1406` | Power cuts, including of all nodes, among cuts and slow fsyncs | 38,577 | 6 | |
| 11 | `32f1406` | A disk from before a wipe; leaving nodes killed; clock steps | 36,596 | 1 | |
| 12 | `32f1406` | Hung disks, cuts and slowness, beside 25,000 more operations a second | 27,870 | 20 | 80 late writes, 1 `HSET` refused |
| 13 | `32f1406` | Three processes with one name; drills whose seeds were live nodes | 25,028 | 0 | |
| 14 | `32f1406` | Partial cuts and slowness, beside 6,000 more operations a second | 32,266 | 6 | 3 late writes |
| 15 | `32f1406` | Nine nodes, N = 6, R = 4, W = 3. Leaves, wipes, a replacement | 32,298 | 0 | |
| 16 | `32f1406` | A process put back to a snapshot | | | Void: the kernel's sockets were not put back, and the process hung |
| 17 | `c614f04` | Most of the above, with equal sets sent twice | 39,061 | 28 | |
| 18 | `74b543e`, with the stream fix below | As 14 | 32,647 | 2 | |
| 19 | The same | Most of the above, and no UDP | 32,853 | 1 | 1 `HSET` refused |
| 20 | The same | As 8, and three processes with one name | 22,216 | 0 | |
| 21 | `dd3156f` | Power cuts; wiped, old and replaced disks; clock steps; a drill | 37,594 | 0 | |
| 22 | `dd3156f` | As 20, without the removal | 17,041 | 0 | |
| 23 | `dd3156f` | Three nodes. Nine wiped or old disks in a row | 24,524 | 0 | |

In all, 278,031 saved items had to stay and did, 127,491 had to go and did, and 148,756 reads had to be fresh and were.
The owners agreed at the end of every run. `scripts/faults` had no anomaly either, in 191,695 operations at `68c26d9`
and 664,572 with `--rush --redis 0.33` at `32f1406`.

The new checker found these defects. Only the first was fixed then, and [known defects](../docs/known-issues.md) says
which are still open.

- **A stream kept the timeout that it was opened with** (run 14; fixed in `db5ce1c`). A stream opened over a slow link
  survived a later cut, and then waited out TCP's backoff. A 4 KB put just after a 7.5 s cut took over five seconds, and
  now takes no longer than any other. A stream that stalls while its path still counts as slow can wait as before.
- **`HSET` could be up to ten seconds late.** It reads before it writes. That read accepts any copy after a second, but
  a [large cart's](large-carts.md) fields were then fetched with no deadline, and the write has its own two seconds.
  Giving up on the read sooner would let the new value lose to a larger one that it had not seen.
- **`HSET` was refused after a pause** of a second, if its key had changed meanwhile. A very slow process and a step of
  the wall clock both counted as pauses.
- **A backlog made writes late** (run 12). Of the 80 late writes, 79 went through one node in the four seconds after
  four disks had hung for ten, and its reads were as slow. That looks like waiting for admission, which the contract
  allows under overload, but we did not prove it.
- **A pause during an outage stopped strict reads.** With one data center down, a node that paused for 2.5 s could not
  prove that it had not been reverted, and stopped voting until the outage ended. Version 0.1 had answered those reads.
  A separate script found this.

## Wrong guesses

- **That disk damage should go to random offsets, as on a real disk.** The commit log is mostly padding, so the damage
  often hit nothing. It now aims at bytes that are not zero.
- **That the last fix before `bc8e6d5`, which acts when a node wakes, had raised write p99 from 0.5–0.7 s to 1.8 s.**
  Two runs at `03c7ee1`, before that fix, also gave 1.8 s.
- **That a cut alone would reproduce the stream's stale timeout.** It takes a slow link first, and then a cut.
- **Two of the independent checker's own rules.** It reported strict reads that were refused while a node caught up (146
  in run 2), which no promise forbids. And it expected `HINCRBY` to report what it had added even when another client
  had set the line meanwhile (3 in run 14).

## Second opinion on changes to the recorder

From a separate reading: the mode `unreadable`, `--whole-machine` and the stories only add checks, and the other modes draw their faults as before.
Orders now also go through nodes with wrong clocks, and each sabotage must break its own promise, which are both stricter. `--w 2` keeps R = 1 a sabotage. The stories were read only in part.
