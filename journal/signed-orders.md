---
topic: The network
summary: "no count of witnesses tells two thieves from two survivors, so the admission key signs each leave and removal."
---

# The admission key signs every leave and removal

*2027-01-08. Status: current.*

**Decision.** `cartwheel leave` and `remove` sign their order with the admission key. The member's record carries it, and so does each refusal of a revoked credential. A node takes a signed
order from anybody, and no other dismissal, apart from those that its cluster followed before it had this key.

## The problem

A node took a removal on the word of half of its seeds, or of two peers. Two removed machines that were cut off with one member made all six other members exit. One could do the same through an empty disk, if it was
the only seed in reach. No count of witnesses can tell two thieves from two survivors.

The defence against one thief did harm of its own. Members took no order from a replaced process, so an order that only it had [stopped the member that it named](bugs/stranded-order-stops-a-member.md), which stayed listed.
And a minority followed an order only if it was given twice.

## Options

Only the chosen ones were built.

| What is signed | Verdict |
|---|---|
| The whole record | Two records merge into a third, which nobody has signed. |
| The name alone | An old order would remove a name that has joined again. |
| **The name, its generation and the removal's number** | Chosen. A record keeps two orders, since its revocation may be from an earlier generation than its phase. The command first asks a node for the generation. |
| The cluster's identity too | A restored cluster could not check the orders in its backup. It shares the key and the credentials with its original anyway. |

Removals that are already on disks have no signature, and nor in effect do any after `cartwheel secret admission`. Joiners and old disks must still learn them.

| For unsigned orders | Verdict |
|---|---|
| Keep them, and do not spread them | A joiner would let the removed machine in, and its list would never agree with the others. |
| Have the operator give each again | The same, until that is done. |
| Spread them by hearings, as before | Two thieves would pass theirs off as old. |
| **A node drops a member that it lists only when most of the others say so** | Chosen. A node with no list believes its seeds, but no member follows it. If most of an old disk's members have gone, the order has to be given again. |

Only the cluster file can tell an empty disk that there are no such orders, so `init` writes `every_order_is_signed = true`.

A refused node has no link, so the order comes in the handshake. That has 417 bytes, of which the longest names take about 400, and the order needs 71 more. A refusal makes room by naming its data center once, not twice.
The node lists itself as removed at once, so it serves no old copy. It exits when a second peer refuses it too, or after 3 s.

## What it gains and costs

- Members that exit, on real processes: 0 with two thieves, and 0 with a thief as the only seed.
- An order needs no hearing, so it spreads a round trip sooner at each hop, and one node of a minority is enough.
- A record grows by 2 bytes, or by about 150 once it is removed.
- The operator needs the key for each order, where an admin token was enough.
- A joiner checks a signature or two for every name that has ever gone, on its own thread. It had joined after 0.15 s of CPU time with 1,000 removed names, and after 0.5 s with 5,000, in one run each.

## Wrong guesses

- **That a node should believe in its own unsigned removal only if most of its members refuse it.** Two nodes of nine were removed while down, three others left, and the cluster was upgraded. When the two came back, four of eight
  refused them. They stayed ready, and confirmed 233 writes in 30 s, all lost. Seeds now count as they did before, so a thief at a seed's address can stop a node of such a cluster that has not heard of his removal. He could anyway, with a made-up successor.
- **That removing a name again signs its record.** One that had left kept its unsigned leave, so peers dropped the record, removal and all. Such a name now becomes removed.
- **That a node which refuses a bare request is safe from the stock program.** A thief can put a key of his own into his cluster file, give the orders, and put the real file back. The tests on real processes do that.
- **That this had nothing to do with repair.** In the simulator, a join and a leave during an outage [moved far more](bugs/repair-moves-too-much.md) than the two did apart: 8.6 (8.0–9.3) times as much over ten seeds, with orders still going through hearings.
  With orders taken at once it is 1.24 (1.18–1.29). The excess was [one stuck joiner's](bugs/repair-moves-too-much.md#cause), and may only be hidden. With hearings, it was also 1.32 if the leave came 5 s after the join.

## What is left

Nodes do not sign their own records, so a thief can still make up a member or a successor. Inquests and hearings stay for that. Two thieves could pass one through a member that was cut off with them, since two peers' word ended a hearing.
It no longer does for a new process: the member pings that, and takes its own word, which needs its credential. An empty node whose only seed is a thief still believes him, and members then believe it. Only signed records would end that.
A node that has not heard of the removal lets him at its rows, which no signature can prevent.
Only a node with the key can give an order again that a slow clock numbered too low. For the others, the command takes the later of its own clock and the node's.
