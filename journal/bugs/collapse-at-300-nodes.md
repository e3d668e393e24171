---
topic: Hangs, crashes and refusals
summary: "four causes are mended, but traffic between 300 real nodes still grows after a heal."
---

# 300 nodes with a hot cart stop answering

*2027-01-05. Status: open. Four causes are mended. With all four, traffic between the 300 nodes still grows after the heal.*

## How it showed

300 real nodes of the dev build shared sixteen cores of a busy machine. `cartwheel bench` sent 6,000 requests a second to 100,000 carts, and 10,000 more to one cart, half of them reads.
Twenty nodes were killed and restarted, and a data center was then cut off for 30 s.

| Commit | Between nodes, before the faults | A minute after the heal | Requests |
|---|--:|--:|---|
| `9648f46` | 43 MB/s | 51 MB/s | Both loads passed |
| `15b8eee`, beside other tests | 99 to 236 MB/s | 574 MB/s | 905,000 unanswered, and none answered for the hot cart |
| `15b8eee` | 140 to 191 MB/s | 1,407 MB/s | 867,000 unanswered, and the hot cart fell to none |

No answer was wrong, and the audit found the 100,000 carts right. The hot cart's audit got no answer.

## Cause

There were four, and each fed the others.

1. **On a hot cart 95% of reads sent their whole row** to the owners in their second round (`coordinator/read/sharing.rs`). That doubled the steady traffic, and left the machine no time to spare.
2. **Under overload each coordinator stored its writes on whichever fallback looked prompt**, so dozens became holders. Every read then asked them all, and each sent a row full of gaps.
3. **Overload [grew the row](overload-grows-a-hot-cart.md)**, to over 20 KB.
4. **A hot cart's [mark](reads-miss-degraded-writes.md) lost its dots.** They are scattered among those of other writes, and beyond 1,024 runs a mark went without. In the simulator that took ten seconds of a fault. From then on no read could tell
   that it had the degraded writes. Each asked every holder for its whole row, and each add made such a read too, until the last holder had handed off, long after the fault.

## Fix

1. A voter that has shown its row is sent only what that lacks. The other owners get the whole row only if those are late. A voter that has restarted may have lost what it showed, so it keeps no such part until
   it votes again, and a read that is 2 s old sends the whole.
2. A hot key's write takes the first fallbacks of its data center that are in reach, and no more than N. It takes them when an owner is out of reach, or when it is 1 s old.
3. See [its own entry](overload-grows-a-hot-cart.md).
4. Dots that have grown too scattered take in those of the node's own copy, which fill the gaps. A read that has all of these has the mark's own, so it misses nothing. This is no rule for hot keys: it holds for any mark.

A reply that was timed now also counts as a pong, which saves a sixth of the pings when disks are slow.

## Tests

- `a_read_shares_only_what_the_owners_that_it_heard_lack`
- `an_owner_that_restarts_in_the_middle_of_a_read_is_not_left_with_half_of_a_request`
- `a_busy_carts_holders_are_asked_only_until_its_owners_have_the_degraded_writes`, and `a_token_that_takes_in_a_copy_asks_for_no_less_and_can_be_met`
- `overload_leaves_a_hot_cart_on_few_fallbacks`: 12 of 60 nodes get a copy, where all did. With every processor starved instead it is 18, where it was 35.

With the first fix, 30 real nodes exchange 36 MB/s for a hot cart, where they had 66, and `9648f46` had 35.

The fourth shows in the simulated storms, in the worst 5 s and as a multiple of the steady rate:

| Storm | Packets before | After | Bytes before | After |
|---|--:|--:|--:|--:|
| `hot-cart`, 120 nodes | 4.4, and ran away | 1.9 | 9.5 | 3.4 |
| `hot-cart`, 600 nodes | 11 | 3.3, and came to rest | | 4.6 |
| `combined`, 150 nodes, after the heal | 2.0 | 1.6 | 2.3 | 1.6 |

## What is left

The 300 nodes were run three more times, on sixteen cores of a machine that was full of other work. Each run collapsed. Only the second was left to finish.

| With | Before the faults, MB/s | In the last five seconds |
|---|--:|--:|
| The first and third fixes | 49 to 52 | 252, in the cut, where the run was stopped |
| A draft of the second as well | 82 to 112 | 75, with the hot cart still unanswered |
| Everything up to `6f02adf` | 90 to 123 | 315 |

In the second run the nodes got about nine cores. Most of the bytes were replies to reads, and the hot cart's page had grown enough to need the bulk stream. Its owners had been starved for over five seconds at a time, which looks like a cut.

`a316d8b`, which has the first three fixes, was then run on a quiet machine. It failed too, though less badly. The nodes exchanged 33 MB/s before the faults, up to 92 in the cut, and 53 to 122 in the minute after the heal.
The other load kept its rate, with 86 requests unanswered and none wrong, but a read p99 of 6.9 s. The hot cart fell from 10,000 requests a second to about 2,000 after the heal, and its audit got no answer.

That fits the fourth cause, but does not prove it. 60 real nodes were put through the same faults, once with `a316d8b` and once with the fourth fix, on eight cores of a busy machine. With 2,000 requests a second to the hot cart the two were alike, and answered everything.
With 7,000 both were overloaded, and neither had recovered a minute after the heal. In that minute reads asked 135,000 holders without the fix, and 14,000 with it. But the run with the fix fell behind before the cut, while the machine was also compiling,
and left 60,543 requests unanswered where the other left none. So those runs show that the multiplier is gone, and not that the collapse is.

A mark still goes without dots if they have over 8,192 runs with the copy's, or if that copy is not in memory. The `hot-cart` storms still break their limits: at 600 nodes 4,865 requests go unanswered while the owners limp, and just after.

## With all four fixes

The 300 nodes were run once at `f8152a8`, on sixteen cores of a machine that did nothing else. Its load average was 3 at the start, and the nodes themselves took it to 289. **The test failed.** `a316d8b` was then run once in the same way.

| Commit | Before the faults, MB/s | In the cut | In the minute after the heal | Bytes at its end (limit 1.25) | Peak of packets (limit 2) |
|---|--:|--:|--:|--:|--:|
| `f8152a8` | 83 to 109 | 92 to 169 | 148 to 386 | **3.6** times steady | 1.7 times |
| `a316d8b` | 77 to 106 | 135 to 220 | 246 to 538 | **5.6** times | 1.5 times |

In both runs both loads ended with no wrong answer. Their reports were not kept, so how many requests went unanswered is not known. The cores were full for most of the run of `f8152a8`, and its traffic was still rising at the end.
So the fourth fix may help, but it is no cure. One run of each says little: the earlier run of `a316d8b` had 33 MB/s before the faults, and we do not know why these had nearly three times that.

## Cost

A hot cart's writes take a second when two of its owners are slow or have just fallen silent. If most other nodes are slow as well, they wait up to 8.8 s before they look further.

A busy cart's mark can take about 32 KB, where it took 4.

## Attempts that failed

The first fix was undone once, because `slow_disks_everywhere_start_no_storm` failed with it. That storm's links are full in its first seconds, and its read p99 ranged from 83 to 103 ms with the seed, against a limit of 100.
[That is mended](slow-disks-draw-resends.md).

## Independent attack

The second fix [made a hot cart's writes late](hot-write-waits-for-its-first-fallbacks.md) in a small island and behind hung disks. That is mended. Nothing was found against the first.
