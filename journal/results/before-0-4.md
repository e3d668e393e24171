# Figures from before release 0.4.0

*2027-01-10.* These were the manual's figures until then, each from its own commit. [The method](../../docs/results.md#method) is the same, and misses are in bold.

## Speed

| What | Result | Commit | Command |
|---|---|---|---|
| 1,500 operations a second a node, with a data center cut off for 60 s | Read p99 49, 49 and **51 ms**; write p99 59, **167** (on a busy host) and 46 ms. So **one run in three** kept both limits. This leaves out the cut-off side's first 10 s, with a read p99 of 1.6 s. In alternate runs, `207d5b7c` had a read p99 of **71 to 95 ms** | `a7ae858e` | [`cartwheel bench`, with links cut by nftables](through-an-outage.md#method) |
| The same, with it killed and restarted | Read p99 42 to 48 ms, write p99 54 to 61 ms. Before the fault, read p99 was 28 to 29 ms | `a7ae858e` | The same, with kills |
| Higher rates, one run each | At 2,000, read and write p99 were 50 and 49 ms in a cut, and **69 and 102 ms** in a kill. At 2,500, **56** and 64 ms in a cut | `ceaa9b79` | The same |
| The target's rate, with a data center cut off for 60 s | Read p99 **86, 98 and 107 ms**, all just after the heal; write p99 **104, 120 and 127 ms**. During the cut, reads took 39 to **53 ms**. That leaves out the cut's first 10 s, at 1.6 to 1.7 s. Nothing was wrong, refused or unanswered. In alternate runs, 0.3.0 had a read p99 of 26 to 46 s, and fell behind each time | `e693753c` | [The same](../halves-of-a-turn.md#the-main-job) |
| An unmodified shop's commands at 1,000 operations a second a node, through that cut | Read p99 **643 to 1,335 ms**, write p99 **565 to 897 ms**. Before the cut, read p99 was **183 to 213 ms**. Nothing was wrong, refused or unanswered | `b8b8ed3a` | The same, with `--workload shop` |
| The target's rate, with no fault | Read p99 30 to 44 ms, in the 20 s before each fault at that rate | `e693753c` | `bench/holiday --threads 6 --warm-up 8 --seconds 15` does the like |
| The same, with local reads, four runs | Read p99 4.3 ms, write p99 73 ms; 31,100 operations per server CPU-second (23,900–31,600). Later builds do more for each read, so expect less | `ccc02c7` | The same, with `--cluster-reads local` |
| The target's rate, with a data center killed for 60 s | Read p99 **125, 110 and 77 ms**; write p99 **161, 144 and 107 ms**. At 8,000 a second, reads took **58 to 62 ms** just after the restart, and at most 47 ms before it. Nothing was wrong, refused or unanswered | `4ddbadd5` | `cartwheel bench`, with kills |
| Saturated | 22,000 operations per server CPU-second (21,200–25,300) | [After `207d5b7c`](../moving-to-the-channel.md#cost) | `bench/holiday --in-flight 8192 --warm-up 5 --seconds 15` |
| The target's rate over HTTP, with local reads | Read p99 6 to **59 ms**; 18,300 operations per server CPU-second (17,500–19,000) | `484112e` | `bench/holiday --threads 6 --warm-up 3 --seconds 15 --driver http --cluster-reads local` |
| An idempotency key on every write | **36% fewer** operations per CPU-second. The target is 20% | A draft of `5069abe` | `bench/holiday --threads 6 --warm-up 3 --seconds 15 --idempotency-keys` |
| Against Redis, which fsyncs but does not wait for its replicas | **4 times** its CPU for each operation pipelined, and **2.1 times** unpipelined. The targets are 2 and 1.4 | `484112e` | `bench/versus-redis --runs 3 --reads local` |

## Features

Microseconds of server CPU for each request, from `bench/features` at `ea58859d`, with three nodes and no pipelining. It is [one run on a very busy machine](features.md), so only the ratios hold.

| Request | Redis protocol | HTTP | Redis |
|---|--:|--:|--:|
| Read, 5 lines | 162 | 160 | 22 |
| Add, 5 lines | 440 | 425 | 92 |
| Set a line, 5 lines | 871 |  | 97 |
| Merge, 5 lines | 3,313 | 2,913 |  |
| Take, 5 lines | 2,633 | 2,477 |  |
| Read, 200 lines | 480 | 285 | 68 |
| Merge, 200 lines | 12,394 | 11,032 |  |
| Add, 20,000 lines | 10,957 | 8,302 | 168 |
| Take, 20,000 lines | 293,213 | 317,028 |  |
| SET, 100,000 bytes | 4,351 |  | 1,834 |
| Transaction on two keys | 967 |  | 105 |
| Script | 1,770 |  | 81 |
| List 100 keys | 5,588 | 4,368 | 81 |
| Follow the feed, 100 carts |  | 2,450 |  |

## Large nodes

`bench/scenario at-size` gives three one-core nodes every key and 2 GiB of memory each, and brings one back with nothing in memory. A cart takes 124 bytes on disk.
These are single runs, of a build between `2250c305` and the next release, with up to five clusters sharing one disk. [The journal](../growing-trees.md#measurements) has more.

| | Operations a second a node | 3 million keys | 30 million | Target |
|---|---|---|---|---|
| Killed for 10 s, until it votes | 11,667 | **34 s** | **40 s** | 10 s |
| The same | 4,000 | | 7.6 s | 10 s |
| The same, and its sources restart as the load ends | 11,667 | 5.7 s | **11 s** | 10 s |
| Away, until replicas agree | 11,667 | **67 s** after 40 s | **125 s** after 120 s | Half the absence |
| Rows read for each that an old disk fetches | 11,667 | 157 | **307** | 200 |
| An empty disk | 10 | **13 MB/s**, writing **4.6** times the data and sending **1.25** times | | 50 MB/s, 3 and 1.2 |
| The same | 11,667 | **Unfinished** after two minutes | **Unfinished** after six | |

At 11,667 the nodes were overloaded: **read p99 was 3 to 102 s, and up to two million requests went unanswered**. None was wrong or refused. Each of those returns ended only after the load did.
At 4,000 the kill had a read p99 of **72 ms**. No node took over 440 MB.

Since then an empty disk is [filled with tables](../shipping-tables.md#measurements). With 5 million keys, that is 53 MB/s with no load, and **14 MB/s** if 3,000 operations a second go on for most of it. It writes up to 1.15 times the data, and sends 0.86 times.
The targets are now 60 MB/s, 1.5 and 1.1.

## 600 nodes

Forty nodes shared each of fifteen 8-core virtual machines, of which one or two often lost a third of their time to the host. So a node had a fifth of a core or less, and **these rates are about 1% of the target's**.
Each row is one run of [bench/fleet](../../bench/fleet/README.md), on a draft of `840574c6`. No answer was wrong and no saved write was lost.

| What | Result |
|---|---|
| 30,000 operations a second, through a machine's power cut, a 40 s outage, a join and a leave | All 600,000 carts were right at the end. Read p99 **86 to 541 ms**, and **2.2 s** in the power cut and **1.8 s** as the outage began |
| One more cart after that, taking 1,000 writes and 1,000 reads a second through all nodes | **It stalled within 20 s**, and other carts' read p99 reached **11 s** |
| 60,000 a second through a 60 s outage | **The cut-off side fell behind, and after the heal only about half the load was answered.** A hot cart at 5,000 writes a second then **stalled them until they were restarted**. Only the recorder's keys were read back |
| 90,000 a second, and for 20 s twice the writes that saturate them | All 3.5 million carts were right, with quorum reads and again with local ones. Read p99 was **0.3 to 2 s** before, and **21 s** a minute after. **The flood's own writes were 69% unanswered** |

## Under faults

| What | Result | Commit | Command |
|---|---|---|---|
| Real processes on a very busy machine, in 64 short runs, most with faults | None of the recorder's 173,135 saved writes lost, but **[a closed client's `EXPIRE`](../bugs/closed-expire-takes-a-later-add.md) lost adds. The runs broke 18 of 182 promises**, in ways that are [known issues](../../docs/known-issues.md), and did not check 49 | [`96efcd49`](promise-checks.md#96efcd49) | Independent recorders. `testing/recorder/run` and `testing/features/run` do the like |
| 20,052 simulated clusters with random faults | No lost write. **Two showed a [replaced value](../bugs/retried-put-shows-beside-its-successor.md) (since fixed), and 44 a stale read behind a very slow link. 67 had an unexplained late or refused write**, of up to 25 s | `913d3424` | `scripts/simulate search 20052 --from 9100000 --large 0 --failures 100` |
| Six nodes rolled from 0.2.0, back, and forward for good, under load | None of 9,929 checks wrong, and nothing refused | [`913d3424`](promise-checks.md#913d3424) | An independent recorder. `scripts/upgrade` does the like |
