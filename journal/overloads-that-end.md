---
topic: Reads and writes
summary: "a starved node slows its clock and closes its door early, which took 120 nodes from 600 writes a second to 25,000."
---

# A starved node slows its clock, and closes its door early

*2027-01-09. Status: current. It amends [the door](busy-nodes.md), and [a saturated node now slows its clock too](saturated-clusters.md).*

**Decision.** A node that waits for a processor for over half its time slows the clock that its patience goes by, down to 1/128. Its door closes once it is late for its turns and answers nothing.
Requests that wait for one slow peer keep no others out. A check after a pause asks many members less and less often.

Figures are single runs on nine cores of a very busy machine. Only the large differences mean anything.

## The problem

For 20 s, 120 nodes shared one core and were offered 240,000 keyed writes. Then they had nine cores again. Fifteen seconds later they had saved 5,668.

A profile and the counters showed one loop. The door stayed open until the first answer, so 130,000 writes were under way. Every peer looked late, so writes left their homes, raised alarms and turned short.
Each new holder sent its state to all 120 members, and decoding and indexing those took up to 30% of the time. That made the next writes late. A write cost 8 ms or more, and 0.4 ms once the loop was broken.

## Options

| Build | Under way | Saved a second, in the first 15 s on nine cores | New holders a second |
|---|--:|--:|--:|
| Before | 130,000 | 500 to 600 | 120 to 190 |
| The early door, and timed looks | 9,000 | 800 to 1,100 | 210 to 270 |
| The same, with a lowest limit of 4 in place of 64 | 900 | 400 to 1,200 | 190 to 290 |
| The early door, timed looks, and a clock slowed to 1/8 at most | 9,000 | 700 | 160 to 410 |
| The same to 1/32 | 10,000 | 11,600 to 18,200 | up to 22 |
| The same to 1/128 | 10,000 | 17,000 to 20,600 | up to 3 |
| A clock slowed to 1/16, timed looks, and the old door | 170,000 | 1,600 to 2,600 | 170 to 370 |
| **The early door, and a clock slowed to 1/128** | 8,000 | 25,000 | up to 1 |

So neither is enough alone. With both, all 240,000 were saved within 15 s, 8 of them as degraded, and none of 18,000 reads missed one.
And 180 nodes that started at once on five cores were settled after 29 s. An earlier run of 0.3.0 had not been after 220 s.

In the simulator, thirty nodes on one processor saved 450 writes with 25,000 packets and no holder. With the clock at its full rate they took 162,000 packets and made 185 holders.

- **Timed looks** had the driver time each look through all requests, and rest eight times as long. Those looks took 44% of the time in the loop. They gained nothing once the loop was gone, so they were left out.
- **Counting a convoy as one request** at the door was to let a hot cart batch more. With 45 nodes and 10,000 requests a second to one cart, 200,000 requests were soon under way, and reads stopped altogether. Left out.
- **Backing off the check** is shown only by its story, in which a node that wakes into a cut sends under 1,000 questions. It was not measured on real nodes.
- **Keeping a link's keys through a silence** was not built. With the slow clock the starved nodes reset no link, where they had reset 90 a second. In a real cut TCP times out, and to dial again under the old keys needs a new handshake format.

## Why the clock may be slow

It already stands still in a pause, so nothing that keeps answers right may count on its rate. Pauses, leases and the life of a confirmation go by real time, or only get longer. Two things did count on it:

- The pings that bound another machine's clock. Those of a starved node are now ignored.
- The two seconds in which a holder must be known after a heal. A starved node probes silent members by the real clock.

The kernel's count of the wait is no evidence against a revert, so a starved node still checks after each pause.

## What it costs

A starved node is slow to find that a peer is dead: at a twelfth of a core it needs some 10 s. A node with a core to itself is not starved however busy it is, so this does nothing for it.
Six saturated one-core nodes changed between the old door and the new every 3 s. They served 79,900 and 81,700 operations a second, and in a rejoin 83,600 and 84,200.

## Wrong guesses

- That handshakes and checks were the loop. They were a sixth of the messages or less, and went with it.
- That a low enough limit at the door would do. The holders' states cost the same for any number of writes.

## Later runs

On nine cores, 45 nodes were offered twice the keyed writes that saturate them. They saved 1.16 times as many as a closed loop had, and reads were prompt 2 s after the flood.

Ninety nodes on nine cores served one cart 10,000 times a second, with a read p99 of 186 ms before any fault. Its owners then stood still for 0.8 s of each second. The context grew from 1,356 bytes to 6,996, and had 2,668 ten seconds later, when reads still took 1.2 s.
With 36 nodes and no degraded write it reached 2,181. A context leaves out spent dots only when the row is at rest on every owner, which a hot cart never is. Leaving out what was dead in an earlier row that all have pulled has not been tried.

Repeating frames on any new link with four under way was another loop. Frames pile up before a slow node, and their repeats took the rest of its time: a simulated refill took 9.8 s in place of about 4.6.
Unless a frame has lately been lost, repeats now stop while the oldest is 30 ms overdue. The refill takes about 5.4 s.

Keys could outlast a silence without a new handshake: keep the datagrams' session, and dial TCP again under new channel numbers. But a reset is also what measures a longer path again, narrows packets, and silences a peer with no TCP.
It would save a returning node of 600 about 0.2 s of processor time, in slices of 2 ms, and was again left out.

## What is left

- The door has one line for each API token, so a flood delays the others who share its token.
- The simulator has no door, and its search tells no node that it is starved. Only three stories run the slow clock.
- Entries that are short of processor time still let a hot cart's reads fall seconds behind.

## Tests that changed

- `one_slow_peer_does_not_close_a_nodes_door` now passes. It also counts what is left under way.
- `links_that_are_too_thin_for_the_load_break_the_limits_but_cause_no_wrong_answer` needs a saved write to check, and its links let only a few through: 2, 13 and 68 under three seeds at 0.3.0, and now 0, 0, 2 and 4 under four. It now ends on mended links, so it checks some 600 writes and every final copy.
  The fall was mostly luck. Under 64 seeds 0.3.0 saved 29 on average and none under 16, and this build 25 and none under 21. The medians, 11 and 2, are within chance (p = 0.09 by ranks). `links_that_stay_too_thin_for_the_load_still_save_some_writes` demands a saved write again, under six of twelve seeds.
