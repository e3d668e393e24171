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
both of the stale replica's peers compared with it at the same moment; we did not catch it doing so. Nothing prevents that.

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
