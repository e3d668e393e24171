---
topic: Testing
summary: "39 recorded runs lost no write, and showed an older bug that refuses writes after jumps of the clock and a heal."
---

# The promises, checked with the channel

*2027-01-08. Status: current.*

**Result.** An independent recorder made 39 runs, with 784,410 saved attempts at writes and 940,951 answered reads. It found no lost write, and the owners always came to agree.
Three runs failed, with 15 findings that it calls avoidable. Thirteen are of kinds that `207d5b7c` has too. Two were not traced.
That build had 14 findings in twelve runs. Findings come in bunches, so these counts do not say which build is better.

## Method

The recorder shares no code with the store or [its checker](history-checker.md), and was not changed. It runs nine nodes as real processes. Sixty shoppers use both protocols for 60 s,
while up to four faults strike at once, and each key's history is then judged against each promise. A finding is *avoidable* unless a full cart or copies out of reach excuse it.
Each run ends by forging nine kinds of anomaly in its own record, and every forgery was caught.

Four runs went at once, on three cores each of a busy shared machine. Every seed was fresh, no run was repeated, and all are listed. The binary was replaced twice meanwhile:

| Build | Commit | Has | Runs on it alone |
|---|---|---|---|
| A | `fcdef5ad` | [The channel](channel.md), before it was rebased | 11 |
| B | `1c84009d` | The same, on the main branch | 2 |
| C | `9a4529d4` | Also the five fixes from its review | 18 |

Eight runs span a change, so nodes that restarted in them may have had the later build. `moves` and `calm` did not run on C. No later commit was checked.

## The findings

### Writes were refused with eight or nine nodes in reach (81022, three findings)

Two nodes had just restarted, and a third was cut off. The clock of a fourth jumped eight times, by 45 days each. The cut healed 1.3 s later, and 0.17 s after that the fourth node refused four writes within 10 ms,
with "only 0 of 2 nodes confirmed the write". Three count as findings. That is what a node does when it believes that it has been reverted, though there was no snapshot.

We first suspected the channel, which has new ways to find a revert. Three scripts then ran on both builds, beside the last runs:

| In the cut | Rounds | Rounds with refusals at `207d5b7c` | At `9a4529d4` |
|---|---|---|---|
| A pause of 2.5 s | 4 | 0 | 0 |
| Eight jumps of the clock | 6 | 0 | 0 |
| Two peers restart, then eight jumps, with keyed adds to shared carts | 14 | 1 | 0 |

In that one round eight writes were refused, and `cartwheel_reverts_total` rose by one after the heal. So this fault is older than the channel. **It is [open](../docs/known-issues.md#refusals-and-delays).**
Which message misleads the node is not known, and the recorder keeps no metrics that would prove the same cause in its run.

The simulator shows a false revert too, but on the node that was cut off. It came in 11 of 16 runs with eight jumps, if what streams had queued for that node arrived 0.2 or 1 s after the heal. It came in none of 16 with one jump, or with a plain cut and heal.
The suspect is `LIVES_REMEMBERED`: late messages of four earlier lives push out what is known of the present one, so the echo goes back. That was not traced.

### An edit showed before the request that it built on (82003, ten findings)

On two carts, a degraded request in a data center that was cut off set some lines and removed others. A shopper then removed one of the set lines on the other side, with the context of a degraded read in one case
and an updated context in the other. Reads there, `strict` ones too, lacked that line and still had the rest. It ended with the heal.
That is [a known bug](bugs/edit-shows-before-its-cause.md), and the first request was beyond the cut.

### Two strict reads were refused just after a heal (81014, two findings)

They came 2.7 s after a cut of a data center had healed, and 2.6 s after a clock that had jumped 45 days was put right. The node with that clock owned both keys. No answer was wrong.
It looks like [the known bug in reads of every owner](bugs/degraded-after-a-clock-jump.md). But the record does not give a read's R, the jump ahead was 9 s old, and the load average was about 90, so the cause is not certain.

## What the recorder cannot see

- Expiry, strings, merges, scans, backups, memory snapshots, security, the order of concurrent commands for one key, latency during repair, the size of metadata, and scale. Nor does it see which nodes confirmed a write.
  So it passed builds A and B, which can lose a write after a snapshot.
- It takes 504 and 503 alike for a refusal, so it cannot tell whether a write that got 503 was safe to repeat. It rightly takes `-CLUSTERDOWN_READ` for a refusal. Neither made a false finding.
- It sends neither `READONLY` nor `CART.STALE ON`, so stale Redis reads went untested.
- Its nodes sign its bare orders themselves, so no order was forged or refused.
- It damages one disk at a time, so it never needs `repair --accept-loss`.
- It excuses much in a cut and for 2 s after it. Here that covered 404 saved adds or sets that an answered `DEL` left for good, 333 of them in run 82003.
  It also covered 132 reads that were not degraded, and showed a removed item again because its add had been retried. Those histories were not read.

## Every run

| Seed | Mode | Build | Load average | Saved attempts | Answered reads | Avoidable findings |
|---|---|---|---|---|---|---|
| 81001 | `all` | A | 39 to 162 | 14,851 | 18,612 | 0 |
| 81002 | `disks` | A | 39 to 162 | 23,645 | 27,868 | 0 |
| 81003 | `crashes` | A | 39 to 162 | 15,871 | 18,160 | 0 |
| 81004 | `churn` | A | 39 to 162 | 21,654 | 25,925 | 0 |
| 81005 | `links,long` | A | 110 to 141 | 5,247 | 7,693 | 0 |
| 81006 | `undead` | A | 105 to 135 | 32,883 | 38,875 | 0 |
| 81007 | `moves` | A | 106 to 135 | 34,677 | 41,327 | 0 |
| 81008 | `retries` | A | 111 to 124 | 17,536 | 21,673 | 0 |
| 81009 | `links` | A | 69 to 106 | 12,771 | 16,718 | 0 |
| 81010 | `leases` | A | 68 to 96 | 17,811 | 21,860 | 0 |
| 81011 | `slow` | A, B | 71 to 81 | 23,096 | 29,074 | 0 |
| 81012 | `overload` | A | 70 to 85 | 16,521 | 22,031 | 0 |
| 81013 | `calm` | A, B | 71 to 96 | 29,541 | 34,947 | 0 |
| 81014 | `all` | A, B | 83 to 94 | 18,989 | 23,262 | 2 |
| 81015 | `crashes` | A, B | 87 to 96 | 11,135 | 13,856 | 0 |
| 81016 | `disks` | B | 87 to 94 | 20,553 | 24,335 | 0 |
| 81017 | `churn` | B, C | 85 to 116 | 33,685 | 40,472 | 0 |
| 81018 | `all` | B, C | 91 to 116 | 21,100 | 25,269 | 0 |
| 81019 | `crashes` | B | 85 to 116 | 13,095 | 14,870 | 0 |
| 81020 | `disks` | B, C | 85 to 117 | 16,264 | 20,155 | 0 |
| 81021 | `churn` | B, C | 83 to 110 | 13,107 | 16,024 | 0 |
| 81022 | `all` | C | 83 to 117 | 19,333 | 23,732 | 3 |
| 81023 | `crashes` | C | 83 to 144 | 13,586 | 16,524 | 0 |
| 81024 | `disks` | C | 83 to 165 | 19,784 | 22,935 | 0 |
| 81025 | `churn` | C | 136 to 159 | 35,708 | 41,276 | 0 |
| 81026 | `all` | C | 132 to 170 | 21,949 | 27,106 | 0 |
| 81027 | `crashes` | C | 146 to 172 | 17,936 | 20,327 | 0 |
| 81028 | `disks` | C | 112 to 165 | 22,236 | 26,085 | 0 |
| 81029 | `churn` | C | 61 to 119 | 35,738 | 41,178 | 0 |
| 81030 | `all` | C | 65 to 106 | 21,877 | 25,760 | 0 |
| 81031 | `crashes` | C | 65 to 101 | 22,818 | 25,015 | 0 |
| 81032 | `disks` | C | 57 to 91 | 21,496 | 25,369 | 0 |
| 82001 | `links` | C | 46 to 57 | 14,881 | 18,772 | 0 |
| 82002 | `slow` | C | 45 to 58 | 16,214 | 21,239 | 0 |
| 82003 | `links,long` | C | 45 to 56 | 18,687 | 19,817 | 10 |
| 82004 | `overload` | C | 45 to 58 | 9,153 | 12,751 | 0 |
| 82005 | `undead` | C | 55 to 65 | 23,869 | 28,322 | 0 |
| 82006 | `retries` | C | 56 to 68 | 25,859 | 30,135 | 0 |
| 82007 | `leases` | C | 59 to 70 | 9,254 | 11,602 | 0 |

## Again at e961b073

After the last change to the protocol, another independent run covered thirteen modes, with seeds 492301 to 492313, on a busy machine. None of 335,102 saved attempts was lost.
Eleven modes had no avoidable finding.

- `undead` 492309 had 4: a stored write's retries were [refused as too large](bugs/full-cart-refuses-a-retry.md).
- `links,long` 492312 had 18. Seventeen reads missed a saved write, one of them strict, and one showed a removed item. All came in a cut between random pairs, within 0.18 s of the write. They were not traced.
