---
topic: Speed and scale
summary: "one cart through 600 nodes cost its owners 17 packets a request, and a stall of theirs became a storm."
---

# A crowded cart is read through a few relays, and its writes stay with its owners

*2027-01-10. Status: current. It follows [the storms that fed on holders](storms-that-fed-on-holders.md).*

**Decision.** An owner that is asked for one cart by a *crowd* of entries tells them so. They then send their plain reads to one of up to four *relays* in their data center, each of which reads for all of them every 10 ms.
The cart's home admits its writes together every 8 ms. While the owners are late, each entry sends one convoy at a time, to no node beyond the stand-ins, and raises no alarm.

## The problem

5,000 writes and 5,000 reads a second to one cart, through 90 real nodes, took 0.95 to 0.98 of each owner's core. The profile was flat, with a third in the kernel. No entry had enough requests to batch, so each owner
sent a row of 3.7 KB to 3,300 questions a second, and made 640 commits. On 600 real nodes at level 12 the owners were at 100%, with 17 packets a request.

Two loops then make it worse. Slow reads make old contexts, those make more concurrent sets, and so a longer row, which each entry is sent twice. That loop's gain grows with the entries.
And each entry that waits probes, alarms and tries the same five nodes, and in the end takes its write elsewhere, which adds an actor or a holder.

## Options

| Option | Verdict |
|---|---|
| Forward whole writes to a few nodes, which make convoys of them | Not built. If that node dies, a write with no idempotency key can be neither sent again nor refused. A receipt for each would be 54 million in three hours |
| Make the relays homes | Not built. Twelve issuers would take a context of 950 bytes to about 3.8 KB |
| Have a relay join many entries' requests for dots, and their deltas | Not built. It keeps a write exactly once, and should take most of the owners' remaining packets. An offer would have to be closed in parts |
| Send a reader only what has changed | Not built. Between two reads of one entry, every line has |
| **Relay reads, which can be repeated, and pace writes at the home** | Chosen |

**A relay changes no answer.** Its read begins after the entry's. The entry names the holders that it knows of, and the relay must know as much of each, and have it in reach throughout.
A degraded answer or a refusal counts only if the entry finds too few owners too. In any doubt the entry reads by itself.
With thresholds lowered so that every key was crowded, 438 random runs relayed 1,135 reads, and none was wrong. On 36 real nodes under kills, pauses and cuts, an independent recorder found none of 21,740 stale.

## What each change gained

Real nodes, one run each, on a crowded machine. Relays and paced writes were not measured apart.

| One cart, 10,000 requests a second | Before | After |
|---|--:|--:|
| Each owner's core, 90 nodes | 0.95 to 0.98 | 0.58 to 0.62 |
| Between nodes, MB a second | 74 | 30 |
| The owners' packets and commits, a second | 50,300 and 1,930 | 16,700 and 740 |
| Read p99 with all three owners on one core, ms | 1,057 | 2,146, and then 276 ¹ |

¹ A fixed pause of 10 ms was worse than no relay, since rows of tens of KB were still asked for 100 times a second. The pause is now a third of a read's time, and the home's grows with the row. The last run had 60 nodes.

The simulated storm stops the owners for 0.8 s of each second, for 15 s, under 1,000 writes a second. Each row adds to those above, and is one run. Packets are a multiple of the steady rate, in the worst 5 s.

| | 300 nodes | 600 nodes |
|---|---|---|
| Before | | 2.7, and stopped as a runaway after 10 s |
| Relays and paced writes | 3.1, stopped after 15 s | 2.9, stopped after 10 s |
| Entries do not watch their relay, and probe owners only after a second | Probes fall from 10,000 to 4,200 a second | |
| A delta leaves an owner only for one that has been steady; one convoy an entry; no age is sent to the home | 1.9; 2,963 unanswered; 17 actors | |
| Requests for dots stay too, and raise no alarm; recounts are relayed | 1.5; none unanswered; at rest with 7 actors | 1.8 in the stalls, and 3.5 as they end; stopped |
| Relays are on different machines, and kept through 150 ms of lateness | | 1.5 in the stalls, and 2.6 as they end |
| While any owner is unsteady: no alarm, and no home beyond the stand-ins | | **1.8; at rest with 1,530 bytes**; 2,543 unanswered in 5 s |

The last rule took a cart whose owners were swamped for 40 s from 15 actors to 9, at 30 nodes. At level 12, with none of these rules, 54 real nodes had taken one to 169 actors in an outage under overload.

## Wrong guesses

- That relays would end the storm. They moved it: an entry probed its relay every 50 ms while it waited.
- That the pauses could go by the node's usual clock. That [runs slow](saturated-clusters.md) in an overload, so 8 ms became up to a second.
- That hot writes can be kept with their owners whenever those answer. One whose offers alone were lost then missed its 2 s. So each rule needs some sign that the owners are late.
- That long contexts in large runs were the store's. One was a wish list of 200 lines. In another, clears with old contexts had left 98 lines, which were truly concurrent.

## What it costs

A crowded cart's read waits up to 10 ms more, and its write about 12. In the simulator, whose timers have steps of 8 ms, their p99 went from 43 to 52 ms and from 30 to 43 at 120 nodes. A relay that dies costs its readers about 200 ms.

## What is left

- **A write still costs its home two packets each way, and their acknowledgements.** That is most of the 0.6 of a core. The third option above is next.
- While 600 nodes wait for owners that limp, the hot cart's requests take over 5 s, and other carts' p99 goes from 21 to about 170 ms.
- **Edits whose contexts cross a cut grow a cart**, by a run each: 600 bytes a second at 3,000 writes. An edit repeats only its own line's removals, so the side that saves it has gaps between them. With contexts from its own side, a row stayed the same through 32 s.
- With 120 real nodes and their clients on four cores, this load stopped altogether, and so did a preload of other carts. No answer was wrong. That was not traced.
- Offers with idempotency keys are still never voided, and each lane that is wholly dead still costs a context a run.
