---
topic: Membership, catching up and repair
summary: "repair and hint replay send under three times the data that differs, down from four to six times."
---

# Cutting the bytes that repair, moves and hint replay send

*2027-01-04. Status: current. The target for moves is still missed under full load, and when many nodes change at once.*

**Decision.** Repair compares short salted hashes in a wide Merkle tree. A handoff describes its rows in a compact form,
and a previous owner proves in detail to only one owner that its rows have arrived. Repair and hint replay now meet
their targets, and moves come close to theirs.

## The problem

Three kinds of background traffic each have a target, as a multiple of the data that really needed to travel. A cart is
only about 150 bytes, so every hash, request id and packet header shows in the ratio.

| Traffic | Target | First run of `bench/scenario` | [Full-size runs](results/scenarios.md) of version 0.1 |
|---|---|---|---|
| **Repair** finds and copies the carts that differ between replicas | 3× those carts | 4.3× | 2.81× |
| A **move** copies partitions to their new owner after a join or leave | 1.2× what changed owner | 1.3–2.1× | 1.19–1.25×, and 1.33× in a burst |
| **Replay** delivers [hints](words.md#replication) after an outage | 3× the rows that changed | 5.7× | 1.9–2.8× |

The work took two rounds. In both we logged every background message by kind. The machine was shared (load average 15 to
110), so the byte counts deserve more trust than the times.

## Repair

The tree first had four children to a branch, in order to send few hashes. But the ids and headers of a round trip cost
more than its four hashes, and finding one cart took 3.4 round trips. Repair now compares 21-bit hashes, cut from the
full ones with a new salt in each round. That makes sixteen children cheap, so a cart takes two round trips. With 1,000
of a million carts differing, which is 150 kB:

| kB | Before | After |
|---|--:|--:|
| Comparing roots | 85 | 43 |
| Asking for branches | 73 | 45 |
| Describing branches | 187 | 125 |
| The rows | 178 | 178 |
| Asking for rows, and packet headers | 67 | 49 |
| **Total** | **590 (3.9×)** | **440 (2.9×)** |

The price is that one difference in two million goes unnoticed until the next round. Catching up still compares all 64
bits, because there an overlooked difference could cause a wrong answer. Its hashes grew by about a fifth, since hashes
now have a variable length.

We did not build two other options. Shortening hashes without a salt would leave an unlucky cart unrepaired for ever.
Leaving out the last child's hash, which the parent's XOR implies, would save only about 20 kB by our arithmetic.

One full-size run still gave 4.2×. The extra 200 kB is the cost of a second walk of the tree, so we guessed that both
peers of the stale replica had compared with it at the same moment. We never caught that on real nodes, but a simulator
test showed that it happens. Now a node whose trees are being walked starts no comparison of its own, and follows up
none, until there is a lull or one repair interval has passed. By then the peer's hash is usually equal. We also name a
run of consecutive partitions in four bytes, which saves 16 kB when three nodes share all 16,384 partitions, and nothing
in a large cluster. Three runs then gave 2.81× (2.81–2.82).

## Moves

The rows themselves cost 1.05×. The rest was the previous owner proving that all three current owners hold its rows,
which it must do before deleting them.

The first round removed three kinds of waste. They went in together, and the scenario gained cold carts at the same
time, so we cannot say what each was worth.

- The previous owner sent its hashes while the new owner was still fetching, was turned down, and sent them again:
  23,721 times in one burst. It now asks first with an empty message.
- An owner with no pacing credit was asked again every 60 ms, with all the hashes. The pause now doubles each time.
- One newer row at an owner put its whole group of sixteen rows in doubt, and all were offered with their dots. The
  owner now replies with a hash for each row, so only that row is offered.

That gave 1.12–1.16× in the short scenario, with cold carts and a fast pace. Slower moves did worse, because checking
and ordinary repair go on throughout. The second round removed three more:

- A previous owner misses every write made since the ring changed, and proved that separately to each of three owners.
  It now asks the nearest owner, learns the hashes of the rows that include its own, and shows those to the other two.
  Together with the shorter offers described under replay, replies and offers fell from 42 MB to 16 MB.
- It asked a new owner whether it was ready three times a second for each of 32 partitions, and was turned down 71,000
  times. The pause now doubles up to 2.4 s, which left 18,000.
- An owner that was merely not ready was mistaken for one that had been away, and was compared with by itself,
  uselessly, while another owner was also not ready.

Each run has three rounds of two overlapping changes, and then a burst of ten. Each row below is one run, on quiet
cores.

| | Rounds: median (range) | Burst |
|---|---|---|
| After the first round | 1.18 (1.18–1.26) | 1.42 |
| After the second | 1.15 (1.13–1.19) | 1.28 |
| The same, with twice the traffic on fewer carts | 1.15 | 1.38 |
| With [the pace corrected](pacing.md#why-moves-ran-at-the-slowest-pace), and more cold carts | 1.16 (1.15–1.17) | 1.21 |

The ratio follows the share of rows that change during a move, so letting moves run faster mattered as much as the
protocol changes. A stall of 40 s, which an earlier run had shown on a starved machine, did not come back: the worst
read p99 in the first row was 70 ms. A short run cannot prove that the machine was its cause.

We did not build a 2-byte hash for every row in place of one hash for sixteen. By arithmetic it would always cost 5.9%,
against today's 4.5% in a round and 7.4% in a burst.

**The burst still misses the target.** When several owners of a partition change at once, each new one must compare with
every member (a [census](catching-up.md)). It then fetches rows from the other data centers' previous owners wherever
they differ, although those rows are merely stale. Fetching only the dots of such rows would save about 4%, which is not
enough. We would not weaken the census to meet this target.

## Replay

Replay met its target after a power cut, at 2.5×. It missed when the data center was cut off and kept serving (5.5× at
first, and 4.2× after the first round), and when every write was to a new key (3.8×). In the first 20-minute cut, rows
were only 144 MB of 509 MB. We estimated that *offers* were about half: a fallback lists each hint's dots to all three
owners before it sends any row, and 1.47 million hints at about 55 bytes each come to 240 MB. Counting confirmed that.

| Option | Verdict |
|---|---|
| **List each lane once in an offer, name a row by 4 bytes of its key's hash, and leave out its size** | Built. A new key's entry fell from about 24 bytes to 8.3, and all the offers after a cut from 2.70 MB to 1.07 MB. |
| **Charge pacing credit for an offer at the step before it** | Built. An owner with no credit used to turn down the whole offer, which was then sent again. |
| Offer to the nearest owner, and show the others only a hash | By arithmetic 4.3×. After a cut, half of the distant owners really lack the row, so they would need the offer too. |
| Send the rows without an offer | Two fallbacks hold most hints, and after a power cut the owner has already fetched the rows by catching up. |
| Compress the messages | The result would only reflect our made-up item names. |

Four bytes do not identify a key, and one key's first write has the same dots as another's. With a million rows in a
partition, one hint in 4,000 would be mistaken for a row that the owner already has, and lost. So the owner returns a
hash of the keys that it matched, and if the sender expected another hash, it sends the full offer. A simulator test
finds two such keys, and a planted bug shows that the test can fail.

That left new keys at 3.20×. A quarter of that was the returning owner being told about each row, at 14 bytes a row,
only to learn that it had few of them. Now a node that is catching up lists the rows that it holds in a branch, if there
are 24 or fewer, and is sent the rest. If it has under a quarter of a branch, it fetches the whole branch. Descriptions
and requests fell from 26 MB to 7 MB, and the total to 2.39× (2.23× with a longer outage).

| Cut off and serving, with 60 writes a cart, as in 20 minutes | Before | After |
|---|---|---|
| 256 partitions, three pairs of runs side by side | 4.11 (4.11–4.18) | 3.15 (2.89–3.29) |
| 1,024 partitions, one run | not run | 2.44 |

With 256 partitions the rows sent came to 1.6×, against 1.04× with 1,024. We believe that two fallbacks often hand off
the same partition at the same moment, since each works on 32 at a time, and both are told that the owner lacks the row.
Nothing prevents that, but it gets rarer with more partitions.

## Wrong guesses

- **That the first runs measured the protocol.** They had few carts in 16,384 partitions, and much of what they measured
  is paid once for each partition. With as many carts in a partition as in a full-size run, replay was 2.7× with no
  change at all. The scenarios now take `--partitions`, and the short ones scale it with the number of carts.
- **That a narrow tree sends the fewest bytes.** Round trips cost more than hashes.
- **That shortening the offers could not reach the target.** We calculated 4.0× for naming each actor once, and did not
  build it in the first round. We had the proportions wrong: an entry for a young hint was 27 bytes, of which 8 named
  the key and 9 named each lane, while the dots took only 2 or 3.

## A rejoin by pulls

*2027-01-08. Open: replay no longer meets its target.* The short scenario gave 4.13× once owners pulled from each other, and 6.3× in two runs once they pulled hints too. In the second, 932 kB were sent for 150 kB of carts.
Nodes fetched 2,617 rows (496 kB) and mended 1,061. Hints were 280 kB of that. Sources listed 8,061 keys, and it all took 1,379 packets.

By our reading, a hint holds only part of a row, so its digest never equals an owner's, and owners that already have its writes fetch it too. But with no hint fetched at all the ratio would still be 4.4, so lists and packets must shrink as well.
