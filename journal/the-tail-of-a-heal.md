---
topic: Reads and writes
summary: "what the slowest reads waited for, and why repair no longer gives way."
---

# A healed link warms up, and fewer rows go ahead of reads

*2027-01-10. Status: current. It amends [second rounds](second-rounds.md), and takes back the giving way of [returning nodes](returning-nodes.md). [A later entry](the-heal-of-a-long-outage.md) mends some of what is left.*

**Decision.** After a cut, a busy node of a small cluster takes its peers for silent 250 ms longer, while the channel replays what was lost. A read that began meanwhile ends without them.
A holder pushes only the rows that it changed, and nobody pushes a row back. Pulls keep to their floor whatever the load.

## The problem

After a minute's cut at the target's rate, read p99 was 86 to 107 ms for 10 s, and 57 to 88 for the next ten.

Nine one-core nodes logged each ballot of over 42 ms, each further round, each pause of over 4 ms between two sendings, each question that waited for the disk, and each resend. We gave each slow ballot to what overlapped most of it, at either end.
A connection's replies wait for each other, so we counted the reads behind it too. The wait in a client's socket is not in these figures.

These are **single runs without LTO, on a machine whose speed changed by half**, so only the counts and the order of the causes mean much. The table has the percentage of all reads that took over 47 ms. A window of 10 s may have 1%, and the west has more than its share.

| What they waited for | Before, at 7,500 a node: the first 4 s | The next 20 s | After, at 11,667: the first 2 s | The next 2 s | The next 8 s |
|---|--:|--:|--:|--:|--:|
| A link's replay | **0.66** | 0 | 0 | 0 | 0 |
| A second round | 0.25 | **0.08** | 0.95 | **0.37** | **0.14** |
| A saturated node's long turns | 0 | 0.01 | **2.41** | 0.27 | 0.02 |
| A node that was off its processor | 0.03 | 0.03 | 0.42 | 0.02 | 0.01 |
| A cold row, a lost datagram, or the far voter's distance | 0 | 0 | 0 | 0 | 0 |

The later build still pushed rows back, and streamed deltas that only just fit. The earlier one could not be logged at 11,667 here: with LTO and no log, on a starved machine, it stalled for the rest of the run, at a p99 of 2 to 12 s. The later one, without LTO, had 213, 86, 62, 63 and 44 ms in the heal's first five windows of 2 s.

At 7,500, a returning node spent about 8% of its time on pulls, 3% on pushing rows and merging others' pushes, and 4% on answers and their rows. No other part stood out.

## What each change gained

| Cause | Change | By itself |
|---|---|---|
| The replay takes only 30 ms. But a ballot under way then asked the holder too, and shared its row, which made three round trips | The warm-up, and reads that end as they began | On real nodes the replay left the table. In a story the slowest read takes under 35 ms. On a link too idle for a warm-up it took 49 |
| A hot row crossed whole in each answer | [Patches](patched-answers.md) | A tenth of the bytes |
| A returning node pushed 45% of the keys that it read, and over half of those changed nothing | A bit for each row that has had a short write | 35%, at a lower rate, which has more first reads. We had expected to spare twice as many |
| In the first second a hot row was pushed every 25 ms | The pause doubles | Up to six pushes where there were forty, by arithmetic |
| Each push got a reply that nobody read | It gets none | Not measured |
| A push changed the receiver's row, which was then pushed back | The receiver notes that the sender will have it | Only in a story. A returning node had been sent 1,700 idle pushes a second |
| A delta within 100 bytes of a datagram's room went by stream, and questions overtook it | It goes as a datagram | Only in a story. A returning node had sent up to 26 requests a second by stream, and we do not know how many were such |
| A ballot listed the holders once for each key | Once for each set, and slots are fetched ahead | It had been 0.7% of a returning node |

With the first three and the last, `a_busy_cluster_keeps_up_when_a_data_center_rejoins` passes under each of six seeds, with a p99 of under 200 ms. Its median read had taken 828.

**The floor.** Pulls had been held to 2% of a node with no idle time, which broke the promise of `--pace-floor`, for a gain that was never measured. That is deleted. At the floor they fetch about 2,300 rows a second, and took 5% of a saturated node.

## What the warm-up costs

A degraded write is found 250 ms later, and the side that was cut off stays degraded for as long. The promise allows 2 s, of which finding the heal may take one. On real nodes the last miss came 0.41 s after a heal.
A node whose links are idle does not warm up. It may then use a home that still does, and that write is short.

A random search of 3,000 fresh seeds with a warm-up on every link, however idle, gave no wrong answer. It had 13 late writes, as many as with the usual rule, and 6 reads that missed a write beyond a slowed link, against 9.

## What failed

- **The warm-up had been [tried and reverted](pulls-by-the-group.md#what-failed)**, when sharing hid its gain. It also had a fault. Replies to the replayed writes seemed to have taken the whole cut, so the returning disks were stuck for 5 s, and writes stayed short.
  With that fault the busy story still failed under two seeds of seven. Debts are now excused as the warm-up begins.
- **Trusting the bits of any holder.** The large side became holders at the heal, probably by that fault, and then stopped pushing its full writes. One node took 2,800 second rounds. The bits now count only if they began before the heal.
- **No warm-up for a peer whose last answer was slow.** The first echo after a cut often looks slow, so most nodes skipped it. Reads ask a far holder anyway.

## Wrong guesses

- That one cold row often delays a ballot. A node had up to five such questions a second, and few waited 4 ms.
- That a node's CPU shows its load. At 7,500 and at 11,667 the hottest was over 85% busy, since batches grow with the rate.

## What is left

- **The returning nodes are saturated for the first second or two.** Each becomes the voter of both other data centers again, and in that second sent 2,600 pushes, merged 3,900, and mended 1,000 rows, on top of its pulls. A cluster with no time to spare still falls behind.
- Both other owners push it the same row. It could remember the first one's digest, which would spare its pulls that row too.
- A row that a pull has changed is pushed to the pull's source.
- A read whose own copy covers the voter's is merged the long way, which is up to 2% of the large side's time.
- A returning node still lists both other owners' logs.
