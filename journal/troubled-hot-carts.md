---
topic: Carts and causality
summary: "four ways in which idempotency keys grew a hot cart are closed; twins across a cut, and abandoned offers, still grow one."
---

# A hot cart with idempotency keys, through cuts, stalls and retries

*2027-01-10. Status: current. It follows [seals and attestations](seals-and-attestations.md), and amends [twins](twins.md).*

**Decision.** No row, context or receipt has a new form, and nothing is forgotten.

| What grew | Now |
|---|---|
| A stand-in's gaps, burials and causes | An owner sends it **arrears**: the other homes' writes since it last asked |
| Islands among a row's receipts | A home saves the receipts that edits bring across a cut as **copies**, under its own dots |
| Gaps from keyed offers that were not taken | A home keeps such a receipt as a **leftover**, and files it once its twin has ended |
| Aliases, when clients send adds through two data centers | Homes **refer** such a cart's keyed adds to one owner for their dots. From level 14 |
| The time that aliases take | Copies of a row share them, and pass over them in **bunches** |

## How it was measured

`cartwheel bench` used to send each edit where its read went, and each write once, which is how it missed all this. It now has `--crossing` and `--sent-twice`. `bench/scenario troubled-cart` uses both, with a long cut, failing links and restarts.

Most figures here are from nine real nodes on four cores that other work shared, in one run each, with rows taken apart by a throw-away patch. One cart of 20 lines took 1,500 keyed writes and as many reads a second.
A tenth of the writes were sent twice, and a tenth of the edits crossed. Ten of its lines are never removed. The later build also has that day's other changes, so bytes are comparable and times are not.

| In a cut | Before, at 11 s and 41 s | After, at 15 s and 61 s |
|---|--:|--:|
| An owner's context, in characters | 3,323 and 7,538 | 2,171 and 2,882 |
| Its row | 13,101 and 23,885 | 6,664 and 8,947 |
| Of that, receipts | 935 and 3,759 | under 180 |
| A stand-in's row | 11,890 and 33,863 | 7,229 and 8,539 |
| Of that, receipts | 1,850 and 7,391 | 801 and 824 |
| Bytes between nodes for a request | 4,735 and 8,386 | 4,649 and 4,619 |

What still rose in the later run was one more actor, as a starved witness was left, and aliases.

## Arrears

A ragged copy asks the owners for their rows. But a row goes only with its receipts, and an owner sent nothing to a copy that lacked over 2,048. So with keys, a stand-in of a busy cart was never mended.
On the small side that also stopped attestations, which need its word, so the owners and their contexts grew too. Only the last of these options was built.

| Option | Verdict |
|---|---|
| Send all the receipts, in pages | Three hours of a hot cart are 1.3 GB, for each stand-in. It grows meanwhile |
| Send the row without its old receipts | The stand-in would hand on live dots whose twins nobody can pair yet, and a read could show both |
| The same, for receipts that every owner has | A read of stand-ins alone could still show both. A stand-in that begins late in a cut lacks millions of others |
| Send what the row has gained since a snapshot | That lacks an end which two requests made, so it can be half of the second |
| Every home uses one stand-in | It doubles the bytes between data centers, and brings no settled burials |
| **Send the deltas that came since the last request** | Chosen. They are whole writes with their receipts, so the stand-in has nothing that a home might not have sent it |

A stand-in keeps one gap in each lane for the time before it first asked, and one for each time that arrears were dropped.

## Copies

A backfill cannot fill the islands from beyond a cut. To file those receipts without listing them was tried earlier, and could count a retry twice or bring a line back, since the edit's ends then travel without them.
A copy keeps every rule, because it is a receipt like any other. Its dot needs a witness's step, or a snapshot could give two values one dot.

To copy every receipt from another home would have cured stand-ins too, but might double a heal's receipts. So only those that the home lacks are copied, while an owner is silent and the row has over 16 islands. That made 3% more receipts.

## Leftovers

| Option | Verdict |
|---|---|
| End the dots, as for a write with no key | Tried earlier. It loses a write that was saved in both histories of its entry |
| File the receipt at once, with or without a live twin | On a line that stays, each write then costs an alias, where a whole batch cost one gap |
| **File it once the twin has ended** | Chosen. That is what the alias would have done |

After 36 stalls a cleared cart had 0 gaps, against 41. A line that stays keeps its gap, and so does one whose home restarts first.
Such gaps no longer have owners ask each other for the row five times a second: one that a backfill has left is not counted again for 5 s. That took 104 backfills in 3,000 edits to 0.

## Referrals

[Twins](twins.md#what-it-costs-and-what-is-left) rejected one issuer for all keyed writes, for its round trip. But only a cart that has over 32 aliases, and still gains some, need pay that. The owner must also remember its offers, since a second attempt comes before the first is stored.
With 1,000 writes a second, and a tenth sent twice, the row went from 2.6 to 3.1 KB over 21,000 adds. It used to reach 41 KB.

Two other ways were reasoned through. To hold back the adds of all homes but one, for the length of a link, only moves the time in which two attempts miss each other. To save the delta at that owner too costs a second round trip.

## Bunches

Every merge, count and decode used to look at each alias. These are microseconds, for a row of 20 lines with none of its twins ended:

| Aliases | 100 | 2,500 | 25,000 |
|---|--:|--:|--:|
| Merging an add | 13 to 1.0 | 300 to 7 | 2,390 to 43 |
| The cart's values | 8 to 0.8 | 266 to 6 | 2,257 to 49 |
| Decoding, with the same aliases as lately | 13 to 1.0 | 474 to 7 | 5,440 to 46 |
| A new twin | 29 to 10 | 706 to 122 | 7,162 to 866 |

## Random search

Searches seldom reach any threshold, so a build with all at zero ran 1,500 fresh seeds. It referred writes in 730 of them, backfilled in 924, and copied receipts in 49. None had a wrong answer or a loss.
Seven had a late write, which is the usual share, and four of those have it with the usual thresholds too. Arrears were not counted apart from other backfills.

## What it costs

- A referred add waits for one more round trip between data centers, unless it came to the first owner's. That goes on for a second for each alias, and ten minutes at most, after the last twin.
- An edit that gets copies waits for a witness, as removals already did.
- Memory: 8 MiB of arrears, 16,384 leftovers and as many remembered offers, and four lists of aliases for each thread.

## What is left

**`troubled-cart` misses its targets.** It ran to its end once: 12 nodes, 600 writes a second and an outage of 100 s, on cores so crowded that the typical read took 0.9 s. No answer was wrong, and six writes to other keys went unanswered for 5 s.
The context went from 3,102 characters to 12,100, and a request's bytes to 1.39 times the first, and 3.35 times after the heal. It has yet to run at length, or on an idle machine.

**Twins that are made on both sides of a cut.** Nothing can refer those. On lines that stay they enter the row at the heal, at about 5 bytes each: 2,270 after that minute, which took a request from 4,619 bytes to 11,972. The cart still carried its load.
At 5,000 writes a second for twenty minutes there would be some 150,000, and every read would carry 750 KB.

A context may have seen any part of either side, so an exact removal needs the whole pairing, and that takes about two bytes a twin somewhere. We worked through keeping it in a *cold part* beside the row, with only a count in the row, and did not build that:

- A merge would no longer follow from two rows. A reader that merges an owner's count with a stand-in's partial removal needs the cold part, and so do lowerings, grafts, checkouts and expiry.
- It needs one folder, agreement on what is folded, and a way for repair to move the cold part first.
- At the heal the receipts come ahead of the row, so all the aliases would be in the row before any could be folded.
- One removal with an old context ends scattered twins on the other side, which costs two runs for each. So the row is no more bounded than before.

**Offers that are abandoned as links fail.** On 36 nodes, after 24 s of that, a row had 8.3 KB against a new cart's 3.4, and a request 2.2 times the bytes and 1.16 times the CPU. We had blamed finished actors, but those were the smaller part.
Some 700 dots belonged to writes that were refused or given up, and may not be ended since a lost past may have saved them. They lay among 1,400 that were ended, and attestations repeated every gap.
Nearly all those offers were made a second or more before their entries said anything further, so to hold back requests that come in a burst would not help. A simulation in which only entries lost their links left no such gaps.
To send relayed rows as patches would hide only part, since each new label renumbers the live runs.

## Wrong guesses

- **That a backfill for islands was all that a stand-in needed.** It was asking already, and getting nothing.
- **That a referral could last as long as its write.** A write that starts anew for a change of keepers would have gone back to the former keeper each time. Reading the code found that, and no test shows it.
- **That the islands were most of the growth in a cut.** They were a fifth of a stand-in's row. Causes and burials were half.
