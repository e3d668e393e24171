# What repair, moves and replay send

**Problem.** The targets: repair at most 3× the size of the carts that differ, a move 1.2× what changed owner, replay 3× the
rows that changed. The first runs of `bench/scenario` gave 4.3×, 1.3 to 2.1×, and 5.7×. A cart is only 150 bytes, so every
hash, request id and packet header shows.

**First wrong guess.** Those runs had few carts in 16,384 partitions, and much of what they measured is paid once for each
partition. With the carts in each partition as in the full run, replay was 2.7× with no change at all. So the scenarios
take `--partitions`, and the short ones scale it with the carts. For the rest we logged each background message by kind.

## Repair: 1,000 of a million carts, 150 kB

| kB | Before | After |
|---|---|---|
| Comparing roots | 85 | 43 |
| Asking for branches | 73 | 45 |
| Their descriptions | 187 | 125 |
| The rows | 178 | 178 |
| Asking for rows, and packet headers | 67 | 49 |
| **On the wire** | **590 (3.9×)** | **440 (2.9×)** |

The tree had four children to a branch, to send few hashes. But a round trip's ids and headers cost more than its four
hashes, and a cart took 3.4 of them. Now repair compares 21-bit **prints** of the digests, salted anew in each round, so that
sixteen children are cheap and a cart takes two round trips. The price: one difference in two million waits for the next
round. Catching up, where an overlooked difference could be a wrong answer, still compares all 64 bits, and its hashes grew
by about a fifth because prints are variable-length.

Not built: truncating digests without a salt (an unlucky cart would never be mended), and sending all children but the last,
which the XOR gives away (about 20 kB, by arithmetic).

One full-size run after the change still gave 4.2×. The extra 200 kB is what a second descent costs, so we believe that
both of the stale replica's peers compared with it at the same moment; we did not catch it doing so. Nothing prevented that until
[the second round](#second-round).

## Moves

The rows themselves cost 1.05×. The rest was the former home proving that all three homes hold them, before it lets go:

- It sent its hashes while the new home was still fetching, was turned down, and sent them again: 23,721 surveys in one
  burst. It now asks first with an empty one.
- A home with no credit was asked again every 60 ms, hashes and all. The pause now doubles.
- One newer row at a home put its whole group of sixteen in doubt, and each was offered with all its dots. The home now
  answers with its rows' digests, so only that one is.

With cold carts and a fast pace, a move is now 1.12 to 1.16× (the short scenario). It is worse the slower it goes, because the
checking and the ordinary repair go on all the while: see [the results](../docs/results/README.md). These three changes went in
together and the scenario gained its cold carts at the same time, so we cannot say what each was worth.

## Replay

After a power cut it meets its target, at 2.5×. It misses when the data center was cut off and still serving (5.5× at first,
4.2× in the latest run), and when every write is to a new key (3.8×). In the first 20-minute cut, rows were 144 MB of 509. We did not log the rest by kind in that run, but 1.47
million hints, each offered with its dots to three homes at about 55 bytes, come to 240 MB.

Two remedies were worked out and not built, because by arithmetic neither reaches 3× alone: offer the dots to one home, and
show the other two only the digest of its row (4.3×); and name each actor once in an offer instead of once in each row (4.0×).

## Second round

This time we counted every background message by kind, with the time that it took, before changing anything. The machine was
shared, at a load average of 15 to 110, so trust the bytes more than the times. The link cap and the pace have
[their own page](pacing.md).

### Replay

Offers were half of it, as the arithmetic said. But the arithmetic was wrong about the remedy: an outline was 27 bytes where
hints were young, of which 8 named the key and 9 each lane, and the dots themselves took 2 or 3.

| Option | |
|---|---|
| **List each lane once in an offer, name a row by its 4-byte position, and leave out its size** | Built. A new key's outline went from about 24 bytes to 8.3. All offers after a cut: 2.70 MB to 1.07 |
| **Pay for an offer at the survey before it** | Built. A home with no credit used to turn down the whole offer, which then came again |
| Offer to the nearest home, and show the others a hash | Not for hints. After a cut half of the far homes really lack the row, so they would need the offer as well |
| Give the rows with no offer | Two stand-ins hold most hints, and after a power cut the home has already fetched them |
| Compress the frames | It would measure our made-up item names |

A position is not a key, and dots are counted for each key, so another key's first write looks just like this one's. With a million
rows in a partition that would lose one hint in 4,000. So the home returns a hash of the keys whose rows it went by, and if that
is not what the sender expects, it is given the whole offer. A story finds two such keys, and a planted bug shows that it can fail.

That left new keys at 3.20×, and a quarter of that was the returning home being told of each row, at 14 bytes, to find out
that it had few of them. Now a node that is catching up names the rows that it holds in a branch, if they are 24 or fewer, and gets
the rest. One that has under a quarter of a branch just fetches it. Descriptions and requests fell from 26 MB to 7, and the whole to 2.39×
(2.23× with a longer outage).

| Cut off and serving, 60 writes a cart as in 20 minutes | Before | After |
|---|---|---|
| 256 partitions, three pairs of runs side by side | 4.11, 4.18, 4.11 | 2.89, **3.29**, **3.15** |
| 1,024 partitions, one run | | 2.44 |

With few partitions, rows given were 1.6× against 1.04×. We believe that two stand-ins often hand off the same partition at the same
moment, 32 at a time as they go, and each is told that the home lacks the row. Nothing prevents that; it gets rarer with more partitions.

### Moves

On quiet cores the old code gave 1.18, 1.18, 1.26 and 1.42 in the burst, with no stall (the worst window's read p99 was 70 ms). So the
40 s stall did not come back, though a short run cannot prove that it was the machine.

- A former home misses every write since the ring changed, and proved that to each of three homes. It now asks the nearest, learns the
  digests of the rows that cover its own, and surveys the other two with those. With the shorter outlines, answers and offers fell from 42 MB to 16.
- It asked a new home whether it was ready three times a second for 32 partitions, however long the move took: 71,000 refusals.
  The pause now doubles up to 2.4 s, which left 18,000.
- A home that was only not ready was taken for one that had been away, and so was surveyed alone, to no end, when another was not ready.

Together: 1.15, 1.13, 1.19 and 1.28; and 1.15 and **1.38** with twice the traffic on fewer carts. The bytes follow the share of rows that change
during a move, so [freeing its pace](pacing.md#why-moves-ran-at-the-floor) mattered as much: 1.16, 1.15, 1.17 and 1.21, with more cold carts. Not built: a 2-byte print for every row instead of a hash for sixteen (by arithmetic 5.9% always,
against 4.5% in a round and 7.4% in the burst).

**The burst still misses.** Where several homes of a partition change at once, each newcomer must take a census. That has it walk the
trees of the other data centers' former homes, and fetch their rows wherever they differ, although those are only stale. Fetching an
outline in place of a lighter row would save about 4%, which is not enough alone. We would not weaken the census for it.

### Repair

The guess above was right, as far as a story can show: without turns, both peers walk the replica that is behind. Now a node whose
trees are being walked neither sends a glance nor follows one up until there is a lull, or for one interval at most. The peer's hash is
kept meanwhile, and by then is usually equal. Also, a row of consecutive partitions is named in four bytes, which saves 16 kB where three
nodes share all 16,384 and nothing in a large cluster. Three runs: 2.82, 2.81 and 2.81×.
