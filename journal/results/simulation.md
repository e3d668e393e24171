# Results from the simulator

The simulator runs the server's own protocol code, with its messages as bytes, on a virtual clock, network and disk. A run is
a function of its seed and the commit. [The journal](../simulation.md) says how it is built and what it cannot see.

| Command | What it does | In `scripts/test` |
|---|---|---|
| `scripts/simulate search 1000000` | Random clusters, shoppers and faults; one in a thousand has over 100 nodes | 2,000 seeds, and 8 large |
| `scripts/simulate storm power-cut` | A fault in 600 nodes under load, with the traffic that it causes. `--help` lists the scenarios | those that pass, smaller |
| `scripts/simulate replay SEED` | Prints all that happens in one run | |
| `scripts/simulate fingerprint 10000` | One hash of every message, disk batch, answer and counter in those seeds. A mechanical change leaves it as it was | |
| `cargo test -p cartwheel-sim --test traps` | Each trap in the design, as a story | all |
| `scripts/simulate explore 3` | Every run of three small stories, with up to 3 mishaps | up to 2 |
| `scripts/planted-bugs --search 5000` | Shows that the checks can fail | the stories only |
| `scripts/fuzz 120` | libFuzzer on every decoder | random input |
| `scripts/simulate scale`, `growth` | 3,000 nodes; a cart's year | the smallest of each |

## Random search

A seed picks N=3 or N=6, the default quorums, 3 to 24 nodes, and 4 to 16 seconds of requests and faults. The faults are of two kinds.

| | |
|---|---|
| **Breaks** | Crashes, pauses, cuts, storms of loss, clock jumps; disks that fill, fail, hang, or are wiped, rolled back or damaged; reverted and replaced machines; joins, leaves and removals |
| **Slowness** | Delays of up to 4 s each way, at once or by degrees. Links of 16 kB/s and up with a finite queue, and streams of 100 B/s and up (faster where values are 1 MiB). Paths on which messages over 260 to 1,252 bytes must go by stream. Fsyncs of up to 6 s, and slow reads. Processors that take up to 16 ms an event, with a finite inbox |

Then the breaks are healed, and **whatever is slow stays slow**. With no reads to help, every node must settle within the hour, every key
must be on exactly its owners, and their copies must be equal. The history checker judges what clients saw, and a ledger judges every
fsync and release. Every write is judged too, from what only the simulator knows: it is saved within 2 s if W nodes were healthy, and never
refused if W were only slow ([`availability.rs`](../../testing/sim/src/cluster/availability.rs)).

### The latest searches

At `a316d8b`, 6 of 29,000 fresh seeds failed. Each family's seeds were taken from 41,000,000 past its first: 12,000 ordinary ones, 4,000 each with reverts and with full carts, and 3,000 each with deadlines, renewals and old contexts.

| Seed | Failure | Cause |
|---|---|---|
| 41008352 | **Reads missed a saved write** | [Two joiners took it while they knew only each other](../bugs/held-write-is-missed.md). Fixed |
| 41009241, 41009301, 4500041000076 | Requests had no answer | [Only streams got through](../bugs/requests-wait-on-a-full-link.md). Fixed, but the last now fails for its sweep |
| 4000041003606 | A write took 2.1 s | [Its coordinator's clock stepped twice in a cut](../bugs/writes-refused-with-w-in-reach.md). Open |
| 2000041003792 | A needless refusal of a full cart | [A mistake of the check](../bugs.md#mistakes-in-the-simulator-and-its-checks) |

With those fixes, at `0618477`, 1 of 11,000 failed: 6,000 ordinary seeds and 1,000 of each other family, from 43,000,000 past its first. In 43005673 a write took 2.7 s, just after a link had recovered from a delay of 4 s.
Its path's MTU was small, so its stores went by stream, and they seem to have waited there behind messages that were still delayed. It has no story of its own.

At `97ecbde`, all of 523 fresh seeds with over 100 nodes passed, from 1,000,000,001,000.

Two older seeds in which member lists never agreed were traced to [an order that was given to an ousted process](../bugs/order-to-a-replaced-process.md), which is fixed. With that fix on top of `97ecbde`, 4,000 ordinary seeds from 47,000,000 passed, and two of them used it.

### Earlier searches

**With those faults, 28 of a million seeds fail at `c7ffe71`.** Odd seeds run with leases. No run lost a write, counted one twice or gave a wrong answer.

| Failure | Runs | Seeds |
|---|--:|---|
| A write takes over 2 s, and up to 4.1 s | 18 | 694019, 898242, 333465, 295166, and fourteen that took under 2.3 s, such as 9687 |
| A write to every member is refused, though all were reachable | 3 | 234609, 314633, 688785 |
| A replaced process never stops | 2 | 209211, 452289 |
| A node keeps a member list of its own, or never settles | 5 | 788798, 879879, 976882, 664326, 937485 |

Of 20,000 further seeds with deadlines and wrong clocks, one failed, with a write of 2.07 s (3000000013441). A million at `c52b871` also had 28 failures. In six of those a write was
never answered, because it kept asking a grantor that had restarted to revoke a lease. That is fixed, and late writes rose from 12 to 18.

Before that, **64 of 975,000 seeds failed at `f545928`**, in 5,800 simulated hours. The other 25,000 of the million were run apart, and all passed but 912213.
There a node read an empty page of an object again and again within one event, and hung. The next change to the protocol fixed that.
No run lost a write, counted one twice or gave a wrong answer. A search just before that commit found two that did lose one, and [that is fixed](../silent-peers.md#a-rival-is-not-a-revert).
At `4979571`, 12 of a million failed. The search has gained faults since then, and its seeds now name other runs.

| Failure | Runs | Some seeds |
|---|--:|---|
| A write takes over 2 s | 35 | 13324, 25722, 106340, 146171 |
| A write is refused, though W nodes were reachable | 10 | 234609, 271636, 314633, 329849 |
| The cluster never settles | 6 | 47288, 129015, 652884, 669817 |
| A process gives up a name that no running process holds | 6 | 56861, 367523, 450368, 498257 |
| A member leaves without being told to | 3 | 109586, 157541, 578615 |
| The simulator counts fewer than W copies of a write | 4 | 73972, 303457, 789007, 988775 |

Of the seeds named in that table, 234609 and 314633 still fail. The others pass, and most
have since been traced and fixed. Five of them were [mistakes in the simulator](../bugs.md#mistakes-in-the-simulator-and-its-checks).

The rest of this section is version 0.1's, whose simulator had no rates, queues, reverts or replacements.

**Seeds 0 to 999,999 all pass at bc8e6d5**: 3,968 simulated hours, in nine minutes on 32 rented cores (14 ms of processor time
each). So do 200,000 seeds from 5,000,000, which no earlier commit had seen.

It was the third try at the million. [`journal/bugs.md`](../bugs.md) has each bug that the first two found, and those of
smaller searches.

| Commit | Seeds | Failed |
|---|---|---|
| 739f84a | 0 to 834,998, when time ran out | 310391 founded a second cluster. In 773929 two homes lost their disks together, and vouched for each other. Both gave a stale read |
| 03c7ee1 to 1b83ed2 | 1,830,000, from 2,000,000 up | 2367734, by [a mistake in the ledger](../simulation.md#wrong-guesses), since corrected |
| 1b83ed2 | 0 to 999,999 | 115008 applied a retry twice: a node woke from a pause, and still took two homes for dead |
| bc8e6d5 | 0 to 999,999 | None |

That last bug showed once in nearly three million seeds, so a clean million does not rule out others as rare. The tables are for
the last row. Three paths were never reached, because they take overload or bad peers.

| Seen by the history checker | Times | Runs |
|---|--:|--:|
| quantities checked | 478791395 | 999999 |
| quantities checked exactly | 322552417 | 999998 |
| reads degraded | 15746839 | 804768 |
| reads failed | 9643489 | 922397 |
| reads not degraded | 46391861 | 982065 |
| retried writes allowed to double | 5145381 | 894399 |
| retried writes held to applying once | 929368 | 353987 |
| writes saved | 63614012 | 999982 |
| writes saved, then excused by lost disks | 3163976 | 324467 |
| writes unconfirmed | 8566345 | 964544 |

| Fault | Times | Runs |
|---|--:|--:|
| burst of joins and leaves | 377790 | 188990 |
| clock jump | 391665 | 188124 |
| cold start of everything | 392841 | 187871 |
| crash | 3840044 | 676190 |
| data center loses power | 393461 | 188095 |
| disk damaged and salvaged | 159510 | 127040 |
| disk full | 391720 | 188390 |
| disk rolled back | 159775 | 127238 |
| disk slow | 391381 | 188135 |
| disk unreadable | 393182 | 188138 |
| disk wiped | 219269 | 167672 |
| fsync failed | 835505 | 142067 |
| join | 862640 | 318114 |
| join under an old name | 94741 | 61854 |
| leave | 660473 | 260194 |
| message delayed by up to 10 s | 30210421 | 556573 |
| message duplicated | 52352340 | 579419 |
| message lost | 36882403 | 557491 |
| partition | 393739 | 188294 |
| partition, flapping | 391895 | 188676 |
| partition, one-way | 392646 | 188147 |
| partition, partial | 391260 | 188202 |
| pause | 395679 | 225817 |
| removal | 125424 | 104033 |
| storm of loss, duplication and delay | 392001 | 187885 |
| unsynced batch kept | 535003 | 199417 |
| unsynced batch lost | 533725 | 199380 |

| Path in the node | Times | Runs |
|---|--:|--:|
| Actors given up in order to forget their counters (`actors_retired`) | 943668 | 377069 |
| Rows asked for because a copy had too many gaps (`backfills`) | 890 | 208 |
| Batches synced to disk (`batches`) | 392426421 | 1000000 |
| Rows found in memory (`cache_hits`) | 473543228 | 1000000 |
| Rows looked for on disk (`cache_misses`) | 129448377 | 1000000 |
| Times that every member was pinged, because a write could not find W nodes (`call_outs`) | 3556588 | 410178 |
| Partitions that began to vote after syncing with every member (`caught_up_by_census`) | 29997236 | 1000000 |
| Partitions that began to vote after syncing with enough other homes (`caught_up_from_homes`) | 13453253 | 918406 |
| Rounds in which two attempts at one write had claimed different dots (`claim_conflicts`) | 1125069 | 392974 |
| Reads answered degraded (`degraded_reads`) | 17209438 | 812741 |
| Writes saved degraded (`degraded_writes`) | 22311793 | 798239 |
| Times that the disk failed or was found damaged (`disk_failures`) | 1755456 | 338643 |
| Bytes of the rows fetched (`fetched_bytes`) | 133099576515 | 845570 |
| Bytes of the rows sent in handoff (`handoff_sent_bytes`) | 7291649078 | 267995 |
| Messages sent again, or to another replica, because a reply was late (`hedges`) | 283111756 | 971889 |
| Hedges put off because too many replies were late for hedging to help (`hedges_postponed`) | 0 | 0 |
| Deltas kept for partitions that this node is not home to (`hints_stored`) | 26211521 | 662169 |
| Allocations of dots to other coordinators (then called `leases`) | 11160721 | 742084 |
| Unused allocations taken back (then called `leases_returned`) | 63294 | 40451 |
| Changes to the member list (`member_changes`) | 86234076 | 1000000 |
| Times that a member was found unreachable (`members_found_unreachable`) | 5612806 | 446516 |
| Member records ignored because the list was full or their data center unknown (`members_ignored`) | 0 | 0 |
| Times that late replies slowed the background work (`pace_cuts`) | 203 | 196 |
| Handoffs to the homes that had come back, while others were still away (`partial_handoffs`) | 3874606 | 316283 |
| Rows sent to a replica that a read found behind (`read_repairs`) | 7853015 | 841294 |
| Read repairs left to Merkle repair because too many were waiting (`read_repairs_skipped`) | 0 | 0 |
| Reads answered (`reads`) | 66155279 | 998416 |
| Reads refused (`refused_reads`) | 3980435 | 585734 |
| Writes refused (`refused_writes`) | 1038198 | 132859 |
| Comparisons of Merkle trees finished for repair (`repairs`) | 50648260 | 997503 |
| Retries that took over the dots of an earlier attempt (`retries_recognised`) | 5941486 | 959300 |
| Rows fetched for catching up, moves and Merkle repair (`rows_fetched`) | 17988009 | 845570 |
| Fetched rows that changed this node's copy (`rows_mended`) | 9671353 | 832548 |
| Rows let go after every home had them on disk (`rows_released`) | 9317723 | 691007 |
| Rows dropped or trimmed while checking a salvaged disk (`rows_salvaged`) | 44537 | 30397 |
| Rows read through by background work, to compare them or to send them (`rows_scanned`) | 141617076 | 904682 |
| Reads that sent nothing of their own, because they went with another of the same key (`shared_reads`) | 2924151 | 158312 |
| Writes that were stored in one delta with another to the same key (`shared_writes`) | 2978345 | 190968 |
| Deltas turned away because the disk had failed or fallen far behind (`stores_declined`) | 14208276 | 315862 |
| Syncs given up because the peer fell silent or restarted (`syncs_abandoned`) | 4678976 | 483594 |
| Writes begun again because their acknowledgements had grown too old to count (`write_rounds_expired`) | 415911 | 143699 |
| Writes saved (`writes`) | 69285260 | 999985 |

### With hidden expiries

These ran just before `3539079`, apart from the last two rows, which ran at it. Seeds change their meaning with the protocol.

| Seeds | Failures |
|---|---|
| 30,000 from 0 | One write took 3.0 s (17913). It was not traced |
| 6,000 from 3,000,000,000,000 | One [lost add](../bugs/renewals-were-lost.md#attempts-that-failed), since fixed, and one mistake of the ledger's |
| 6,000 from 4,000,000,000,000 | One lost add and one line that came back, both since fixed. One write took 2.01 s. Three lost writes and two refusals, all five in runs with a cut and [a memory snapshot](../../docs/known-issues.md#machines-that-are-put-back-to-memory-snapshots-together-can-lose-a-write) that took the clock back; these were not traced further |
| 5,000 from 3,000,000,010,000 | None |
| 5,000 from 4,000,000,010,000 | One run lost writes, which were made at the moment of such a snapshot (4000000011532) |

## Storms

`scripts/simulate storm SCENARIO` runs 600 nodes on fifteen machines with finite links, under a tenth of the real load. It prints a line
for every 5 s, and a verdict. [The journal](../simulating-storms.md) says what is modelled, and how well it matches real runs.

A run passes if every answer is right, nothing is unanswered or refused, no healthy node is found unreachable, and read p99 stays under
100 ms. Packets must never exceed twice their steady rate in any 5 s, bytes must be back within 1.25 times theirs a minute after the
heal, and the hot cart's row must end under 4 KiB. A cold start must be ready within 30 s, and is held to the other limits from then on.
Read p99 is not judged while the hot cart's owners are standing still.

The table shows the storms before they were worked on. [The journal](../health-and-budget.md#results) has the figures since.
These are single runs with seed 0, at `7a05a29`, some with the change of `b69a6c1` on top. No run gave a wrong answer. A run that is "stopped" had cost
twice as much as a calm run would, so its figures are only those up to then.

| Scenario | Nodes | Peak packets | Worst read p99 | Unanswered, refused | Healthy found unreachable | End | Processor time |
|---|--:|--:|--:|--:|--:|---|--:|
| `power-cut` | 600 | **7.4×** | **766 ms** | 0, 0 | **20,420** | **Stopped** at 35 s, still rising | 116 s |
| | 120 | **3.1×** | **133 ms** | 0, 0 | **162** | Recovers | 10 s |
| `datacenter-cut` | 600 | **14×** | **638 ms** | 0, 0 | **7,915** | **Stopped** at 35 s | 150 s |
| | 120 | **15×** | **979 ms** | 0, 0 | **1,558** | **Stopped** at 36 s | 15 s |
| `slow-disks` | 600 | **55×** | **1,009 ms** | 0, 0 | **292,519** | **Stopped** at 5 s | 111 s |
| | 120 | **28×** | **1,021 ms** | 0, 0 | **9,618** | **Stopped** at 9 s | 17 s |
| `hot-cart` | 600 | **8.7×** | **over 5 s** | **2,194, 25** | **70,436** | **Stopped** at 25 s; **18 KB**, 360 actors | 162 s |
| | 120 | **3.9×** | **1,987 ms** | 0, 0 | 0 | **Stopped** at 56 s; **9.4 KB**, 24 actors | 88 s |
| `restart --after 35` | 600 | 5.8× while starting | 21 ms | 0, 0 | 0 | Passes: ready in 4 s | 83 s |
| `founding` | 600 | 67× while starting | | | | **Not known**: interrupted before 10 s | 364 s |
| | 120 | 32× while starting | 21 ms | 0, 0 | 0 | Passes: ready in 6 s | 14 s |

The experimental caps that eased the real storms ease these too. With each node held to 15 pings a second, 6 probed members and 2
handoffs, `power-cut` at 600 nodes peaks at 2.6× with a read p99 of 120 ms, and has recovered 10 s after the machine is back. With
those caps and only owners issuing dots, `hot-cart` peaks at 2.5×, and its row ends at 6.1 KB with 3 actors. Neither passes.

## Large clusters in random search

Seeds from 1,000,000,000,000 have 102 to 150 nodes. `scripts/simulate search 0 --large 100` runs a hundred of them. Several used never to settle, because
[pings kept a thin link full](../health-and-budget.md#pings-on-a-thin-link).

## Full carts in random search

Seeds from 2,000,000,000,000 limit a cart to 60, 120 or 300 bytes, so that most runs have writes refused as too large. `scripts/test` runs 400
of them, and `scripts/simulate search 5000 --large 0 --from 2000000000000` runs more.

## Exhaustive search

| What | How far | Result |
|---|---|---|
| The real issuer: three requests, late, doubled or returned, and two restarts, wipes, handoffs or full tables | all 789,456 states | no dot issued twice |
| Whole nodes: dots come too late, are returned and are allocated again | all 96,958 runs with up to 3 mishaps | passed |
| Whole nodes: two stand-ins hand a hint to the homes | all 2,640,917 runs with up to 3 | passed |
| Whole nodes: a leaving home hands over to its successor | all 10,459,516 runs with up to 3 | passed |

A mishap is a message lost, doubled or delayed, a restart, a wipe, a join, a leave or another write. These have four nodes, N=2
and W=2. The runs with three mishaps were made at 1b83ed2, in 19 minutes on eight cores; those with two are made by every `scripts/test`.

## Planted bugs

Every one is caught by its story. For the first 22, this is also how the searches fare (at 97fa640 and cd4268d): the failing seed
that random search met first among 5,000, and whether exhaustive search with two mishaps fails. Those added since are in
[`planted-bugs/`](../../testing/sim/planted-bugs/README.md).

| Planted bug | Its story | Random search | Exhaustive search |
|---|---|---|---|
| same-actor-at-every-start | caught | seed 11 | caught |
| Allocations are not remembered (then called leases-not-remembered) | caught | seed 1 | caught |
| same-actor-after-a-handoff | caught | seed 173 | caught |
| The same actor after forgetting allocations (then called same-actor-after-forgetting-leases) | caught | no | no |
| delta-omits-dead-dots | caught | seed 4 | no |
| context-not-bound-to-key | caught | no | no |
| release-before-all-homes-have-it | caught | seed 9 | no |
| anyone-acknowledges-a-handoff | caught | seed 138 | caught |
| becoming-a-home-does-not-cancel-a-handoff | caught | no | no |
| release-more-than-was-sent | caught | seed 134 | caught |
| acknowledge-before-fsync | caught | seed 0 | caught |
| count-a-node-twice | caught | seed 25 | no |
| no-stand-ins | caught | seed 1 | caught |
| hints-expire | caught | seed 4 | no |
| no-merkle-repair | caught | seed 13 | caught |
| vote-before-catching-up | caught | seed 1125 | no |
| old-acknowledgements-count | caught | no | no |
| vote-before-old-acknowledgements-expire | caught | no | no |
| votes-count-across-rings | caught | no | no |
| found-a-cluster-without-the-seeds | caught | no | no |
| return-honoured-twice | caught | no | caught |
| retry-ignores-rival-claims | caught | seed 10 | no |

At 4979571 random search also finds three of 0.1's own defects: `the-wait-for-an-owner-grows-with-its-estimate` at seed 434,
`late-background-requests-start-over` at seed 63, and `nothing-fences-a-replaced-node` at seed 17.

So a pass of random search says little about the rules that it misses here. Those rest on their stories.

## Fuzzing

Each target ran for two minutes at 1b83ed2 with no failure, after several minutes on earlier commits, which found one bug: a damaged
object row could stall a salvage. That is a short time, above all for `disk` and `conversation`, which run a cluster for each input.

| Target | Input | Runs |
|---|---|--:|
| `http` | Bodies, queries and paths | 16,759,513 |
| `redis` | All that a connection sends | 15,241,406 |
| `context` | Contexts and tokens | 23,652,509 |
| `rows` | Pairs of rows, held to the laws of the merge | 15,054,018 |
| `message` | A peer's message, given to a live node if it decodes | 5,179,752 |
| `disk` | Edits to a node's stored entries, which it then starts on | 51,818 |
| `conversation` | Edits to the messages of a working cluster | 17,154 |
| `transport` | Datagrams, parcels, handshakes and frames: a stranger's, and a member's with damage | 1,713,940 |

## Thousands of nodes

At cd4268d, with 16,384 partitions and regional links; one run each. Times are until the *last* node knows, with 1% loss. Bytes
are of messages, without the transport's framing. False deaths are counted over 20 s of 1% loss, with a write a second through
every node and a tenth of them stalled for half of each second. Computing takes no time here, so that is not a test of overload.

| Nodes | Founded in | Quiet gossip, a node | In churn | False deaths | A join reaches all | A leave | A removal | All notice a crash |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 60 | 2.8 s | 520 B/s | 1195 B/s | 0 | 0.18 s | 0.14 s | 0.10 s | 6.12 s |
| 600 | 2.8 s | 632 B/s | 1122 B/s | 0 | 0.34 s | 0.30 s | 0.28 s | 11.84 s |
| 3000 | 4.6 s | 545 B/s | 1004 B/s | 0 | 0.50 s | 0.60 s | 0.48 s | 14.50 s |

Membership changes are far inside the target of 10 s, and gossip is flat. Noticing a crash is slower, because every node must
find it out first-hand; no request waits for that. The founding is helped: for its first second only pings get through, so that
the 3,000 nodes draw one ring between them and fit in 9 GB.

## A busy cart's year

**Its metadata is not flat.** Old actors are never shed, so a cart that is written through all of its homes between every two
restarts or moves gains about 40 bytes for each with 5 busy lines, and 145 with 20. A context is as large as its row. A cart
that is written only now and then gains an actor only when it is written.

| A year of | Busy lines | Restarts | Moves | Row at the start | 3 months | 6 | 9 | 12 | Then cleared |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| monthly restarts, a join or leave a day | 5 | 36 | 2 | 209 B | 578 B | 947 B | 1316 B | 1765 B | 942 B |
| weekly restarts, a join or leave a day | 5 | 156 | 2 | 209 B | 1805 B | 3385 B | 4960 B | 6613 B | 3630 B |
| weekly restarts, a join or leave a day | 20 | 156 | 2 | 779 B | 6470 B | 12145 B | 17815 B | 23773 B | 10875 B |
| weekly restarts, 30 joins and leaves an hour | 20 | 156 | 1314 | 779 B | 54065 B | 107226 B | 160388 B | 213851 B | 98617 B |

At cd4268d. Restarts are those of the cart's three homes together, and the moves are its share of a 600-node cluster's churn. The
year's events are run back to back, since the time between them changes nothing.
