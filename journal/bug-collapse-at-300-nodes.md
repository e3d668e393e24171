# 300 nodes with a hot cart stop answering

*2027-01-05. Status: open. Three causes are mended, and the cluster still collapses when it is short of processors.*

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

There were three, and each fed the next.

1. **On a hot cart 95% of reads sent their whole row** to the owners in their second round (`coordinator/read/sharing.rs`). That doubled the steady traffic, and left the machine no time to spare.
2. **Under overload each coordinator stored its writes on whichever fallback looked prompt**, so dozens became holders. Every read then asked them all, and each sent a row full of gaps.
3. **Overload [grew the row](bug-overload-grows-a-hot-cart.md)**, to over 20 KB.

## Fix

1. A voter that has shown its row is sent only what that lacks. The other owners get the whole row only if those are late. A voter that has restarted may have lost what it showed, so it keeps no such part until
   it votes again, and a read that is 2 s old sends the whole.
2. A hot key's write takes the first fallbacks of its data center that are in reach, and no more than N. It takes them when an owner is out of reach, or when it is 1 s old.

A reply that was timed now also counts as a pong, which saves a sixth of the pings when disks are slow.

## Tests

- `a_read_shares_only_what_the_owners_that_it_heard_lack`
- `an_owner_that_restarts_in_the_middle_of_a_read_is_not_left_with_half_of_a_request`
- `overload_leaves_a_hot_cart_on_few_fallbacks`: 12 of 60 nodes get a copy, where all did. With every processor starved instead it is 18, where it was 35.

With the first fix, 30 real nodes exchange 36 MB/s for a hot cart, where they had 66, and `9648f46` had 35.

## What is left

The 300 nodes were run three more times, on sixteen cores of a machine that was full of other work. Each run collapsed. Only the second was left to finish.

| With | Before the faults, MB/s | In the last five seconds |
|---|--:|--:|
| The first and third fixes | 49 to 52 | 252, in the cut, where the run was stopped |
| A draft of the second as well | 82 to 112 | 75, with the hot cart still unanswered |
| Everything up to `6f02adf` | 90 to 123 | 315 |

In the second run the nodes got about nine cores. Most of the bytes were replies to reads, and the hot cart's page had grown enough to need the bulk stream. Its owners had been starved for over five seconds at a time, which looks like a cut.

## Cost

A hot cart's writes take a second when two of its owners are slow or have just fallen silent. If most other nodes are slow as well, they wait up to 8.8 s before they look further.

## Attempts that failed

The first fix was undone once, because `slow_disks_everywhere_start_no_storm` failed with it. That storm's links are full in its first seconds, and its read p99 ranged from 83 to 103 ms with the seed, against a limit of 100.
[That is mended](bug-slow-disks-draw-resends.md).

## Independent attack

The second fix [made a hot cart's writes late](bug-hot-write-waits-for-its-first-fallbacks.md) in a small island and behind hung disks. That is mended. Nothing was found against the first.
