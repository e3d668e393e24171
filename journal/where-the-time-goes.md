---
topic: Speed and scale
summary: "600 nodes answer 5.7 million requests a second, and the owners of hot carts are the tail. An outage with a hot cart through every node stopped them."
---

# Where the time goes at full size

*2027-01-10. Status: current for 600 nodes. [A later table](the-twenty-minute-outage.md#the-table-of-the-third-run) has 54 through the whole outage.*

**Finding.** The typical node is not the limit. The tail is made by the few nodes that own a hot cart, and by machines that lose half their time to the host. A node that is both falls behind, its cart's replies grow, and it stays behind.
**The target's own run failed**: [three minutes into the outage the large side stopped](#the-long-run-failed). Without the hot cart that goes through every node, [a four-minute outage was carried](#the-second-table), at a third of the target's rate.

## The questions, written before any machine was borrowed

1. **How many cores do a node and its load need on machines whose traffic goes through tunnels?** One machine has no tunnels, and carries only a dozen nodes at the target's rate.
   Sixty nodes on twelve machines answer it, and try the scripts.
2. **What rate do 600 nodes carry, and what gives way first, healthy, cut and rejoining?** They have never had more than 900,000 operations a second, and this design only 90,000.
   At 7 million some twenty carts are at the cap of 5,000 writes a second, and a cut-off node has 60 stand-ins and not two. Nothing smaller shows either.
3. **Does the highest rate that they carry hold through a 20-minute outage, with a hot cart and churn, and how soon do the replicas agree?**

## The first table

**By mistake these nodes, the sixty and the rehearsal's all spoke level 12**, and so had no relays, outlines or patches. A trial had left its note of a founding beside the cluster file, so they took themselves for an old cluster's wiped nodes.

600 nodes of `a22afc2c`, each pinned to a core, five to each of 120 eight-core virtual machines. Three sites had round trips of 12, 20 and 28 ms, 2 ms of jitter and 0.1% loss. Twenty-five more machines sent the load.
**It has the full number of nodes, but the full rate was not carried, so the outage ran at 2.4 million a second, for 60 s.** There were 10 million carts, and 5 million at the full rate, where the target has 80 million.
Each column is one run. Three figures in a cell are for half, 90% and the last of the machines, unless the row says otherwise.

| | Founding | Loading 10 million carts | Healthy, 7 million offered | Healthy, 2.4 million | The west cut off | Rejoin |
|---|--:|--:|--:|--:|--:|--:|
| **It took** | 68 s | 24 s | 5.5 million a second | 105 s, for 20 s of load | 151 s, for 60 s | 96 s to agree ¹ |
| **The limit** | 0.3 s | 1.1 s | 128 million a second | 20.0 s | 60.0 s | 6 s |
| Servers finished, s | 65 / 68 / 68 | 12 / 16 / 24 | | | | 50 / 84 / 96 |
| Load generators had all their answers, s | | | under half did | 21 / 49 / 105 | 62 / 124 / 151 | 79 / never / never, for 72 s of load |
| Reads: typical / slowest 1% (limit 14 ms) | | | 156 ms / 23 s | 67 ms / 33 s | 50 ms / 74 s | 74 ms / 55 s |
| Writes: the same (limit 15 ms) | | | 197 ms / 23 s | 103 ms / 30 s | 103 ms / 74 s | 96 ms / 51 s |
| A node's core, up to the 90%: **computing** | 42% | 24% | 55% | 36% | 39% | 43% |
| **sending** and receiving | 2% | 3% | 8% | 7% | 7% | 8% |
| working for the **disk** | 0% | 2% | 4% | 3% | 4% | 4% |
| **waiting**, in all | 56% | 70% | 33% | 53% | 50% | 46% |
| The host took, of a machine's time | 7 / 28 / 39% | 6 / 19 / 34% | 15 / 40 / 57% | 21 / 53 / 60% | 20 / 46 / 60% | 16 / 44 / 56% |
| A node's loop was queued for its core | 1% | 4% | 7% | 6% | 6% | 6% |
| Cores busy: median / 90% / busiest node | 44 / 46 / 53% | 29 / 37 / 54% | 68 / 85 / 94% | 46 / 58 / 84% | 48 / 61 / 91% | 52 / 68 / 91% |
| A node's requests a second, thousands: the same | | | 9.0 / 13.7 / 24.4 | 3.2 / 5.6 / 18.4 | 3.2 / 5.6 / 19.2 | 3.2 / 5.6 / 18.4 |
| CPU for a request (limit 4.7 µs) | | 325 µs a cart | 73 µs | 119 µs | 129 µs | 139 µs |
| Packets and bytes between nodes, for a request | | 1.2, 1,212 | 0.32, 340 | 0.54, 445 | 0.45, 313 | 0.63, 533 |
| A write to the disk, ms | 0.4 / 0.9 / 1.4 | 0.4 / 1.3 / 2.0 | 0.3 / 1.0 / 2.6 | 0.4 / 1.2 / 2.1 | 0.4 / 1.0 / 1.7 | 0.3 / 0.9 / 1.7 |
| The median node's mean read, where the host took under 5% / over 30% | | | 35 / 242 ms | 24 / 60 ms | 26 / 62 ms | 30 / 112 ms |
| **Why the last were last** | None stood out | A slower machine: 34% taken | Slower machines (51 and 53% taken), and more work (18,000 requests) | More work on slower machines: 7,600 to 16,000 requests, 19 to 55% taken | The same: 18 to 50% taken | More work: the last had 15,000 requests a second |

¹ The load ended 72 s after the heal. 96% of the 7.9 million hints had gone by then. A node agrees when it holds no hints and is under 15 s behind its peers.

No answer was wrong or refused, and all 25 million carts of the three loads were right at the end. **2% of the requests at 2.4 million were never answered, and 7% at 7 million**; most of those were never sent, since the generator had 50,000 waiting.
At 3.5 million the cluster answered 3.3. The recorder's 20,487 saved writes were all kept. One of its writes, on the large side of the cut, **had no answer after 5 s**. It went through the owner of a hot cart, and was not traced.

**How the limits were counted.**

- *A request's CPU.* Stage by stage, a read needs 1.2 µs and an add 13.5 µs on its three owners, so the mix needs 4.7 µs. Merging and encoding a warm row were timed, and are 3.9 µs of the add. The other stages are reasoned from their lookups, copies and system calls.
- *Its time.* A round trip to the nearest other site, which is 12 ms for two sites and 20 ms for the west, and 2 ms to the client. A write also needs one sync.
- *Founding.* News reaches 600 nodes in ten doublings, of 28 ms each.
- *Loading.* Five adds a cart, on 600 cores.
- *Rejoin.* The nodes fetched 1.4 GB more than usual, over two links that are capped at 125 MB a second.

**How the shares were measured.** From each thread's times in `/proc`: the loop's in user mode, the loop's in the kernel, and the other threads', which sync, flush and compact.
The loop never waits for the disk, and a sync takes about a hundredth of a write's time. What is not the host's or the queue's is a wait for requests and for peers' replies. In founding, it is a wait for gossip and for other owners' syncs.

## What it says

- **Hot carts set the tail, at every rate.** Uncapped, the hottest cart would get 341,000 requests a second of the 7 million. We used the target's cap of 5,000 writes, which is 17,500 requests. At 2.4 million 8 carts reach it, and at 7 million 28. Their owners have up to six times the median node's requests.
  An owner that keeps up sends no more than other nodes do. Two that had fallen behind sent about 4 KB a reply, and filled their clients' buffers a hundred times a second. Delay makes contexts old, and [old contexts make rows long](hot-rows.md). The largest context was 41 KB.
- **A hot cart's backlog spreads in the generator**, whose thread also sends the other carts of the same owners. Eight carts get 6% of all requests, so one or two that fall behind are the slowest 1%. A shop's pipelined connections would do the same.
- **These machines cannot judge 50 ms.** Their hosts took a fifth of the median machine's time, and that alone makes a read three times slower. The same machines were not robbed for long, so we could not choose better ones. Even on calm machines 10% of reads took over 50 ms, and we did not separate those whose other owners were on robbed ones.
- **A half-idle node is dear.** At 3,900 requests a second each costs 119 µs, and at 9,200 it costs 73. So doubling the load took the median core from 46% to 68%.
- **The profile is flat.** Copying memory is 9 to 10%, lookups in hash tables 6%, and no other function of ours is over 2.2%.
- **One cart through all 600 nodes no longer stalls them.** With no other load it took 5,000 writes and 5,000 reads a second for 24 s, with a context of 2 KB. But its three owners were saturated, with 25,000 packets a second each, and a typical read took 0.5 s.

## Two causes, traced

**Founding.** Each node spent 27 s of CPU, and its loop stopped for up to a second at a time. A node that is not sure that the cluster is new waits for anybody, as hundreds of joiners would, and each new ring asked, for each of 16,384 partitions, whether each waiting member was held up by it.
Owners that no waiting member names are all alike, so the answer is now worked out once for them. At 120 nodes on a busy machine a node's CPU fell from 3.9 s to 1.5, in one run each, although the second build was the less optimised. On the machines 600 then took 26 s, where they had taken 68. A cluster that is truly new never paid this.

**What a hot cart is made of when its owner is behind.** We guessed at the issuers that clients' failovers bring. It had six. But this cart of seven lines had 98, and a context of 3.3 KB.
After each clear the workload adds new items, and a clear with an old context must leave those. So the lines grow with the delay, the replies with the lines, and the delay with the replies. Those adds are truly concurrent, and we left the workload as it is.
About 1 KB of the context was 268 lanes with nothing live in them, which is ours.

## Sixty nodes first

Twelve such machines carried 11,667 requests a second a node, healthy, at 65 µs each. They were 61% busy, of which the tunnels were a quarter. So five nodes fit on eight cores.
At 8,000 a node through a 60 s cut, the owners of the two hottest carts fell 16 s behind after the heal, and had not caught up 100 s later.

**The generator now deals carts by owner** (`--by-owner`). Otherwise each of 200 threads would talk to all 600 nodes, with a packet for every request and reply, and the tunnels would need more cores than the nodes.
By owner, a thread talks to three nodes. It takes 6 µs a request, and as much again in its tunnel. That flatters the nodes' front doors: a shop with hundreds of unsorted servers would cost them more, and we have not measured how much.
With one connection from a thread, a hot cart's owner was 10 s behind in a cut at 70% busy. With four it kept up, so the later runs have four.

## Wrong guesses, and waste

- That the hosts would take no more from 146 machines than from 17, and that what they took would follow our load. They took as much at 2.4 million as at 7.
- That the clusters spoke level 13. The samples had the level all along, but we printed only figures that changed.
- That hints were not draining after a heal. We had copied the servers' samples before the run ended.
- Three times the preload ended after the agreed start, and the generators quit. They can now be told the start afterwards, with `--start-file`. Once it was because copying a changed file to 146 machines took 35 s. That cost 50 core-hours, of the 304 that the 600 nodes took.
- The recorder flagged 28 refusals here, and 109 at sixty nodes, of adds to a field that held text. They were right: the checker excused that only in a write of one add.

## A rehearsal of the long run

**The question, written first.** Do joins, leaves and a hot cart in an outage of minutes break anything under load, on real links? They have never been run together above 60,000 requests a second, and the long run can be paid for only once. Fifty-four nodes on nine machines are enough to show it.

They did. On `00a26a8d`, six nodes to a machine took 5,800 requests a second each, and the hot cart 5,000 writes and 5,000 reads through all of them. The west was cut off for six minutes, and a node joined or left each minute.
Nothing was wrong, and all 3.6 million carts were right at the end. **But the cluster did not recover after the heal.** A typical read took 30 to 60 s until the load ended four minutes later, a sixth of the requests were never answered, and 96 of the recorder's writes had no answer in 5 s. No leave had ended by then.

The hot cart was the cause that the profiles show. Its context stayed under 3 KB for four minutes, and was 8 KB at the heal and 14 KB at the end. Its row had 44 KB and 169 issuers, from 59 nodes.
A node asked 1,500 holders a second, and nodes that did not own the cart spent 24% of their time decoding rows. Repair was at its floor, so the holders stayed. Joiners also made some machines run eight nodes, whose loops were queued for up to 40% of the time. We did not run the parts alone.

## The second table

600 nodes of `600a53fd`, built with a recorded profile, at level 13. Six ran on each of 102 servers, with the same links, and 20 six-core machines sent the load. Two nodes joined and one left, two minutes apart, from a minute into the cut.
**The rate is 2.4 million a second on 20 million carts, the outage lasts four minutes, and there is no hot cart through every node.** The full rate ran for 10 s, on another cluster with 5 million carts. Limits and shares are counted as above.

| | Founding | Loading | Healthy, 7 million offered | Healthy, 2.4 million | The west cut off | Rejoin |
|---|--:|--:|--:|--:|--:|--:|
| **It took** | 38 s | 21 s | 5.7 million a second | 57 s, for 30 s of load | 434 s, for 240 s | over 210 s to agree ¹ |
| **The limit** | 0.3 s | 2.3 s | 128 million a second | 30.0 s | 240.0 s | 17 s, for 4.3 GB |
| Servers finished, s | 33 / 37 / 38 | 10 / 20 / 20 ² | | | | under half had |
| Load generators had all their answers, s | | | under half did | 31 / 55 / 57 | 241 / 416 / 434 | 178 / never / never, for 170 s of load |
| Reads: typical / slowest 1% (limit 14 ms) | | | 137 ms / 18 s | 50 ms / 15 s | 35 ms / 117 s | 61 ms / 96 s |
| Writes: the same (limit 15 ms) | | | 186 ms / 17 s | 81 ms / 10 s | 67 ms / 112 s | 78 ms / 95 s |
| A node's core: **computing** | 4% | 15% | 35% | 24% | 27% | 31% |
| **sending** and receiving | 1% | 3% | 7% | 6% | 6% | 6% |
| working for the **disk** | 0% | 2% | 3% | 3% | 3% | 3% |
| **waiting**, in all | 94% | 80% | 54% | 68% | 64% | 59% |
| The host took, of a machine's time | 3 / 22 / 46% | 4 / 16 / 36% | 20 / 48 / 57% | 20 / 51 / 68% | 15 / 32 / 63% | 12 / 35 / 52% |
| A node's loop was queued for its core | 1% | 3% | 9% | 7% | 6% | 8% |
| Cores busy: median / 90% / busiest node | 6 / 7 / 15% | 20 / 26 / 37% | 46 / 59 / 81% | 31 / 41 / 73% | 34 / 45 / 84% | 39 / 51 / 88% |
| A node's requests a second, thousands: the same | | | 9.2 / 13.5 / 30.1 | 3.3 / 5.4 / 23.7 | 3.3 / 5.4 / 23.6 | 3.3 / 5.3 / 20.5 |
| CPU for a request (limit 4.7 µs) | | 139 µs a cart | 48 µs | 82 µs | 91 µs | 105 µs |
| Packets and bytes between nodes, for a request | | 1.1, 1,086 | 0.25, 224 | 0.46, 273 | 0.40, 217 | 0.62, 391 |
| The median node's mean read, where the host took under 5% / over 30% | | | 29 / 113 ms | 19 / 46 ms | 16 / 30 ms | 34 / 100 ms |
| Reads over 50 ms inside the nodes: the same | | | 12 / 70% | 1 / 34% | 1 / 22% | 25 / 56% |
| **Why the last were last** | The last had 46% taken; the others waited | None stood out | Slower machines: 47 to 54% taken | More work on slower machines: 7,700 to 12,400 requests, 18 to 55% taken | More work: 4,800 to 9,100 requests, 16 to 31% taken | A joiner, whose reads took 19 s while it moved in; then more work |

¹ Of 22.8 million hints, 88% had gone after 60 s, and 99.4% after 170 s, when the load ended. The joins and the leave, which had waited for the heal, were still moving rows. ² Sampled every 10 s.

![The run of the second table](results/600-nodes.svg)

Of 1.06 billion answers none was wrong or refused, and all 20 million carts were right at the end. **1.8% of the requests were never answered**, all from 7 of the 20 generators. The largest context was 34 KB.
The recorder's 60,581 saved writes showed no anomaly. Our first check of them did not wait for the cluster to settle, and found three keys behind on the joiner that was still moving in. They agreed half a minute later.

A request costs a third less than in the first table, by the build and the level together. That raised the most that is answered only from 5.5 to 5.7 million, with the median core 46% busy. So CPU is not what holds these machines back: it is the hot carts' owners, and the hosts.

## The long run failed

It was to be 2.4 million a second through a 20-minute outage, with a join or a leave every two minutes, and one cart taking 5,000 writes and 5,000 reads a second through every node. The build and the machines were the second table's.

| Run | What happened |
|---|---|
| Level 12, 80 million carts, the hot cart from before the cut | Its owners took 5 s to answer while all was healthy. 25 s into the cut a tenth of the load was answered, and the cut-off side's nodes each asked 3,400 holders a second. We ended it after three minutes |
| Level 13, 40 million carts, the hot cart from 130 s into the cut | All was carried for 170 s of the outage, 40 s of them with the hot cart. **Then the large side stopped**, and within a minute about 1% of the load was answered |

On the large side, in ten seconds, a node's late peers went from 6 to 58, the writes that left their homes from 2 to 31 a second, and the holders asked from 8 to 450 a second. Over the whole cluster, the partitions that a node held rose from 160 to 2,350 in 80 s. Merging and decoding rows then took a quarter of the time.
It is [the loop that we had met before](saturated-clusters.md): lateness makes holders, and holders make reads dear. Just before, two nodes that seem to be the hot cart's owners took a second to answer, on machines that lost 30% to their hosts. A leave began 10 s after the start of it.
We did not find which of them set it off, or whether the network did. The second table's run, which lacked the hot cart, did not do this.

**It did not recover.** Not in the minute after the hot cart's load was stopped, and not in 25 s with no load but the recorder's. Killing and restarting both sites made them idle, but the holders were on disk, and a new load with no hot cart stopped them again within 15 s.

**Nothing was lost.** We killed every node, healed the cut, and later started them on the same disks with no load. They had 55 million hints, and had settled when we looked, under five minutes later. All 40 million carts were then right at their first read, and no answer had been wrong or refused.
The recorder's 46,832 saved writes were all kept, and their owners agreed. But 779 of its writes had no answer in 5 s. The hot cart, whose generator we had killed, was not audited, and nor was the run at level 12.

The new load also showed a flaw in `--by-owner`, which is still there. Three of its twenty shards reported 230,507 wrong reads, with the audit, of doubled lines and of items that they had not added. The other seventeen had none. Their examples lay in the same partitions, which only one shard should have had, so we infer that one had been given another list of slots, and wrote the others' carts too. We did not keep those lists. Start the shards on a settled cluster.

## What was not run, and what stands in the way

- **Never run:** the full rate through an outage, an outage of over four minutes with its rejoin, 80 million carts through a rejoin, and 50 GB a node. No figure here says that replicas agree within ten minutes of a 20-minute outage.
- **Only extrapolated:** at 48 µs a request, 7 million take 340 of the 600 cores.
- **Holders that spread under lateness** turn a slow moment in an outage into a stop that outlasts its cause. That comes first.
- **A cart at the cap needs most of a core by itself**, and has no slack for a slow machine or a rejoin. Its owner cannot share that work.
- **These machines.** With 15 to 20% of the median one's time taken, they cannot show a p99 of 50 ms.
