---
topic: Carts and causality
summary: "a busy cart's receipts move once, in bulk, and mostly before anyone waits for them."
---

# Receipts in a cut, and at its heal

*2027-01-10. Status: current. It amends [receipts](receipts.md), [uncompared copies](uncompared-copies.md) and [the warm-up](the-tail-of-a-heal.md).*

**Decision.** The rules stay as they were: no copy takes a row without its receipts, and no read merges copies that it has not compared. What changes is where receipts lie, and who moves them.

| | Code |
|---|---|
| A node keeps in memory the receipts that some owner may lack. Contexts, pushes, answers and pulls are served from those | `store/receipts/recent.rs` |
| A Bloom filter says that an idempotency key is new | `store/receipts/filter.rs` |
| Receipts that come in bulk are stored as one entry, a *bale*, and filed by id when there is time. That needs level 14 | `store/receipts/bales.rs` |
| A cart with receipts is answered straight from its ballot wherever one without them is | `serve/read/ballot.rs`, `settled.rs`, `unshared.rs` |
| A node moves a busy cart's receipts once, for all its readers. That is *levelling* | `serve/read/levelling.rs` |
| It begins with that while a healed link warms up, and the warm-up lasts up to 750 ms meanwhile | `serve/peers/warming.rs` |

## The problem

The manual tells shops to send an idempotency key with every write. With them, nine nodes at the target's rate had [a read p99 of 50 s](bugs/keys-stall-a-cut.md) through a cut of a minute.

## No comparison can be free

The aim was a way to find twins whose cost to a read does not grow with the cut. There is none. Each side has a set of keys, a read must know whether the sets meet, and that takes some bits for each key
(the known bound on set disjointness). Nothing can cross before the heal. A key is opaque, so no node can tell a retry from a first try.

So a read must wait, leave out a side, or risk a double count. What can be chosen is the price of each receipt, how often it is paid, and whether anybody is waiting then.

## Options

| Option | Verdict |
|---|---|
| Answer `degraded` until a pull has ended | Tried earlier: a wait of 0.3 s, and 15 s of degraded reads. It leaves out an owner in reach, and strict reads would still wait |
| Compare fingerprints of four bytes, and leave the receipts to pulls | Not built. A sixth of the bytes, but the read must then share its row, and a voter takes none without its receipts. A copy that did would count a later retry twice |
| Compare only with what the sender lacks, since its own copy is right | Not built. That holds for a whole row. A page has neither the sender's aliases nor its dead dots, so a third copy could bring the twin unseen |
| Keep a cart's receipts in its row's entry, or all in one beside it | Not built. Three hours of them are hundreds for an ordinary cart of the holiday, and each write would store them again |
| One read compares while the others wait | Tried earlier: 5 s after 300,000 adds a data center. Levelling is that, with sixteen pages under way, and the reader's own copy mended too |
| Skip the carried receipts whose dots the row lists | Unsound if a dot was issued twice. A replica skips only those whose very value it has in memory |

## What each step gained

Four one-core nodes, of which the central data center had two, served the holiday mix at 9,000 operations a second a data center, over 150,000 carts. The builds had no LTO, which costs about as much as the target's higher rate would.
Each figure is **one run on a shared machine, whose speed moved by a fifth**. They are read p99 in ms, for the worst data center in the first three windows of 2 s after the heal.

| Build | Cut, s | First | Second | Third | Cold reads in the next 12 s |
|---|--:|--:|--:|--:|--:|
| No keys | 40 | 67 | 40 | 34 | 138 |
| Keys | 40 | 2,195 | 1,991 | 565 | 48,848 |
| Memory, the filter, plain answers, and skipping | 40 | 1,311 | 1,417 | 44 | 1,466 |
| Levelling | 44 | 475 | 54 | 44 | 1,560 |
| Bales, and joined entries by dot | 44 | 934 | 639 | 51 | |
| Levelling in the warm-up | 44 | 116 | 57 | 55 | |
| The last, twice | 60 | 137, 209 | 69, 66 | 62, 56 | |

So bales showed no gain there, and the same build gave 393 in another run. They show on one cart, with six nodes and 300,000 keyed adds in each data center:

| Build | The slowest read, s | The nodes' CPU meanwhile, s |
|---|--:|--:|
| Before | Reads never came back | |
| Levelling | 1.5 | 5.1 |
| Bales, each searched in turn | 1.5 | 4.2 |
| A sieve in each bale, and the warm-up | 1.8 | 3.4 |

The first step also did this:

| | No keys | Before | After |
|---|--:|--:|--:|
| CPU of a healthy node of the large side | 50% | 60% | 51% |
| Second rounds in 8 healthy seconds | 43 | 3,560 | 44 |
| Cold reads in a cut of 40 s | 840 | 20,712 | 3,466 |
| A cut-off read of a cart with 48 keyed adds, against one without keys | | 6 times | 1.3 times |

After a kill and a restart, the restarted nodes' reads kept a p99 of 80 to 90 ms for 14 s, as they had [before they read without a vote](reads-without-a-vote.md), which left out rows with receipts.
Such a node now says where its lanes end although it shows no copy, gets the values that differ with its answers, and compares those. That gave 93, 77 and then 35 ms.

## At full size

These are nine one-core nodes at 11,667 operations a second each, with profile-guided builds, one run each. The figures are read p99 in ms, in windows of 10 s. **The target of 50 ms is missed.**

| Build | Fault | Healthy | The outage, after its first window | From the heal on |
|---|---|--:|--:|--:|
| With the warm-up | Cut | 33, 37 | 44 to 47 | 6,193, 3,523, 47, 45 |
| The same | Killed | 35, 36 | 89, 88, 153, 823, 2,081 | 14,000 to 18,000 |
| With pushes mended, under a profiler | Cut | 39, 36 | 46 to 50 | 1,663, 200, 799, 146 |

No request of the last run was wrong, refused or unanswered. Its nodes levelled 1.2 million receipts in 4 s, and six of the nine were then saturated for over 15 s.

With a data center dead, the two busiest nodes are at 99% throughout. The profile of one is flat: filing receipts takes 8%, flushes and compaction 10%, and the kernel's fresh pages 6%.
Two small causes were mended after that, and not timed. A cover that answered alone filled its contexts with receipts (2%, and lookups when they came back), and each pull looked its standing cursors up in the tables (2%).

## What a context now leaves out

A degraded context had the latest receipts of a row that any owner might lack a part of. It now has only those filed since the last batch that every owner had.
That knowledge lapses with any change of the members, and nothing renews it in a cut. So a node also remembers the last batch of each partition that it ever knew to be everywhere. To lose such a receipt takes every owner's disk.

A read that is not degraded leaves out the receipts that W owners are known to have, if W is over one and the owners are at most three.

## What it costs

- **Memory**, by `--row-cache-mib`: once for receipts, once for bales, and once for each of two filters. Receipts and bales take that only in and after an outage. At the target's rate the filters fill up within hours, and then send about one lookup in twenty to the disk, by arithmetic.
- A degraded write is found up to 500 ms later, if busy carts have had keyed writes in the cut.
- A read that waits for a levelling takes three round trips or more. If that fails it waits up to 2 s longer than before.

## Wrong guesses

- **That pushes still scanned the disk for want of memory.** They took 5 to 9% of a node after a heal. We doubled the memory, and then remembered lapsed knowledge, and neither helped. A push that met a cold block gave up before it noted the attempt, and nobody loaded the block. So each read of a hot cart tried again.
- **That a peer with nothing new should be given this node's receipts.** A restarted node looks so. Both other owners sent it everything, and it opened its ports three seconds early, probably because it took those for clients' writes. The survey now passes over an owner with no vote.
- That a lookup which gets past the filter is too rare to matter. One in 170 did, and searched 300 bales, which was a quarter of that heal.
- That a long heal's bytes had doubled, from 44 an add to 86, because owners gave what their receiver was fetching. A giver that only watched while its receiver made progress left them at 96, and was taken out. The cause is not known.

## What is left

- **A node has too little time to spare for keys with a data center dead, or in a heal.** Each keyed write still takes an entry by id on every owner.
- **A heal's work still grows with the outage**, at about 2.5 µs of CPU for each receipt that a node lacks. The warm-up has time for some 120,000 a node, which is most of the busy carts' after 40 s, and not after 60. After twenty minutes at the target's rate the hottest carts' readers wait for seconds.
- A cluster of over 25 nodes has no warm-up, so there the first readers always wait.
- Rows with few receipts drop out of memory within a few minutes of an outage. Each then costs a scan when it is pushed or pulled. Receipts take 120 bytes in memory, and would take 30 packed.
- A node that restarts has no filter until its generations have turned over, which takes up to six hours. It looks each key up on the disk, as before.
- A key still takes 95 bytes of disk on a cart that is not busy.
