---
topic: Speed and scale
summary: "edits no longer starve a cart's adds, and few take a third round. The hottest cart's line is still the limit."
---

# Where an unmodified shop's slow writes come from

*2027-01-10. Status: current.*

**Decision.** A key's edits do not count towards the back-off of its [convoys](convoys.md). An edit whose home had all that its read found saves no amended [step](traces-of-removals.md). And a read [vouches](vouched-renewals.md) for a renewal even beside a deadline that does not count.

## The problem

The unpipelined shop missed 100 ms for writes at 1,000 operations a second for each node, and at 2,000 one data center's writes took seconds. A profile showed nothing: no function had over 5%.
So a temporary build logged each write of over 90 ms, with every call that it had made to its node, and each amendment with its reason. These are from one cut of 16 s, at 1,200 a node.

| Slow writes on the large side, of about 56,000 | Count | Why |
|---|--:|---|
| An edit with a second round | 210 | Mostly to amend its step, since a replica had a concurrent write |
| An edit that waited for its turn | 130 | Mostly behind a renewal that [awaited its second owner](seconding-renewals.md) |
| An `EXPIRE` that read first, or became an edit | 110 | On a hot cart, which another client had often just emptied |

On the small side all but a few slow writes were to the hottest cart. There, renewals that take no turn waited 1 to 1.5 s, and had not left their entry.

## What each change gained

| Change | By itself |
|---|---|
| Edits do not count as convoys. Each that waited in line had doubled the gap before the key's next adds, and each that left had begun that gap anew | In the simulator, an add beside a line of 100 edits was answered after 95 of them, and now after under 30 |
| No amended step, if the home lagged behind nothing that the edit read. Whatever else a replica has is concurrent, so the edit may count as first | Such second rounds on the large side fell from 147 to 34 in a cut, and from 172 to 35 before it, at 1,200 |
| Vouching beside an idle deadline. An `EXPIRE` that finds its cart empty leaves one, and until an edit had replaced that, every `EXPIRE` joined the line | In one overload's aftermath at 1,600, renewals that no read would vouch for fell from about 2,000 to 400 |

## Where the shop stands

**No rate has been shown to keep the limits.** These are single runs without LTO, on cores that other work shared, with 201,000 carts and a cut of 30 s. They give the worst p99 of 10 s, for reads and writes in ms, without the small side's first window. No answer was wrong.

| Rate a node | Healthy | Large side, in the cut | Small side | Rejoin |
|---|---|---|---|---|
| 1,000, [before](vouched-renewals.md#where-the-shop-stands) | 42, 87 | 56, 115 | 12, 54 | 78, 124 |
| 1,000 | 30, 63 | 39, 103 in the first window and then 90 | 6, 33 | 96, 216 |
| 1,300 | 31, 65 | 40, 90 | 21, 253 | 48, 299 in the hottest cart's data center, and 40, 86 elsewhere |

We take the rejoin at 1,000 for noise, since every node's share of its core rose by a quarter. A run at 1,000 with a data center killed had 151 ms even before the fault, and shows nothing.

## What failed

**A renewal's flag in its first round.** On the small side every renewal takes a second round, only to flag itself: 13,000 of 16,700 amendments. Sent with the delta, the flag saved all of those. But renewals then saved 80 addenda in one cut, where there had been under 9, and each leaves a dead run in its row for good. Leaving a renewal's own flag out of its review did not help.
It is in `7917986b`, and was taken out. We did not check that this, and not the change to convoys, had made the addenda.

## What is left

**The hottest cart's line.** It has about 85 edits a second in one data center at 1,600 a node. Its owner got through some 300 a second once it had time to spare, and about 130 while it was busy. A turn is two passes of the owner's loop, a slice of the client's task, and the witness's answer.
Once the line is long, a sixth of it is `DEL`, so many renewals find the cart empty and join it too. The line then outlasts the fault.
The main job's rate would need about 500 turns a second on a busy node. That takes one job for all of a node's connections, so that many edits share a turn. It was not built: each connection has its own writes to see, and its own close to heed.

**An edit in one round** was not built either. On a hot key the check beside the write would always find news, and a second edit would show the command in two steps.

**CPU.** A node is 50% busy at 1,000, and 75% at 2,000. In a cut the hottest one spends 7 to 9% on working out what a read's deadline would need, also for reads that only show a cart.
