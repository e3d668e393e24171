# Checks of the promises

These are all the runs of [the recorder](../../testing/recorder/README.md) against [the list of promises](../../testing/recorder/promise-list.md), the failed ones too. None was repeated or left out.
Each is `testing/recorder/run 60 SEED MODE`, or a run that `testing/recorder/all SEED MODE` starts, with nine real nodes and a seed that had not been used. A seed fixes the faults but not their timing.

The *documents'* verdict allows every exception that the documents stated. The *requirements'* allows none, so even `calm` breaks B3, by refusing an add to a full cart.
The *avoidable findings* are those that some design could avoid, and must come to 0. The three `sabotage` modes do more than any promise allows, and must fail.

## `fc66c4a`, before the fixes of 2027-01-05

**Failed: 627 avoidable findings in 9 of the 12 modes**, among 568,000 writes and 578,000 reads. The documents' own verdict failed in 4. All three sabotage modes failed, as they must,
and every forged anomaly was caught. Local reads were still the default. Two runs at a time shared seven cores of a busy machine, whose load average was 16 to 56.

| Mode | Seed | Faults | Writes | Reads | Broken, by the documents | Broken, by the requirements | Avoidable findings |
|---|--:|--:|--:|--:|---|---|--:|
| `all` | 270101 | 9 | 39,323 | 40,529 | none | B3 | 0 |
| `calm` | 270102 | 0 | 71,790 | 71,076 | none | B3 | 0 |
| `crashes` | 270104 | 14 | 46,819 | 47,286 | none | B3 B21 | 0 |
| `links` | 270105 | 11 | 38,690 | 40,764 | D20 | B3 B5 B7 B21 | 145 |
| `leases` | 270106 | 10 | 44,506 | 45,628 | D20 | B2 B3 B5 B7 B14 B21 | 115 |
| `slow` | 270107 | 10 | 29,204 | 31,838 | none | B3 B5 B7 B21 | 215 |
| `disks` | 270108 | 11 | 41,765 | 41,479 | none | B3 B4 B5 B7 B13 B21 | 3 |
| `retries` | 270109 | 11 | 48,200 | 48,018 | none | B3 B5 B7 B21 | 1 |
| `churn` | 270110 | 12 | 64,729 | 64,814 | D20 | B2 B3 B5 B7 B14 B21 | 65 |
| `moves` | 270111 | 12 | 60,608 | 61,228 | none | B3 B5 B7 B21 | 4 |
| `undead` | 270112 | 4 | 51,953 | 52,280 | D8 D20 | B3 B5 B7 B21 | 79 |
| `overload` | 270113 | 13 | 30,343 | 32,618 | none | B3 B21 | 0 |
| `sabotage-disks` | 270114 | 2 | 38,810 | 40,451 | D2 D12 D17 D18 D19 D20 D21 D24 D27 D30 | B2 B3 B5 B6 B7 B13 B14 B18 B21 B22 | 9,179 |
| `sabotage-fsync` | 270115 | 12 | 21,907 | 22,323 | D1 D2 D12 D16 D17 D18 D19 D20 D21 D24 D30 | B1 B2 B3 B5 B6 B7 B14 B18 B21 | 5,451 |
| `sabotage-quorums` | 270116 | 14 | 37,426 | 39,555 | D12 D15 D17 D18 D19 D20 D24 D30 | B2 B3 B4 B5 B6 B7 B13 B14 B21 | 4,302 |

| Avoidable findings in the twelve modes | How many |
|---|--:|
| `HGETALL` answered from a degraded read, and missed a write that was not degraded | 276 |
| A read missed a degraded write, with a copy in reach. One was the read of a `DEL`, which so left a line for good | 259 |
| A request was seen in part | 85 |
| A saved decrement was lost | 5 |
| `HINCRBY` answered too little, with every node in reach | 1 |
| The retry of a stored write was refused as too large | 1 |

Both runs of `testing/recorder/features-under-faults SEED` failed too.

| Seed | Requests | Merges | Scans | Wrong | What was wrong |
|--:|--:|--:|--:|--:|---|
| 270103 | 28,919 | 1,033 | 69 | 20 | 8 merges revived a line, and 2 doubled one. A fast clock gave 8 keys a deadline. 1 value was lost, and 1 came back |
| 270117 | 23,985 | 618 | 33 | 23 | 14 merges revived a line, 7 doubled one, and 1 lost details. 1 line was lost |

Two short runs then tried the recorder itself, on the same commit. Ten seconds of `calm` with seed 1 **failed, with 1 avoidable finding** among 21,000 writes and 22,000 reads: with no
fault, a `strict` read counted an add twice while its two attempts raced. Eight seconds of `features-under-faults` with seed 1 found nothing wrong in 4,993 requests.

## `49f8020`, after the first fixes

**Failed: 242 avoidable findings in 11 of the same 12 modes**, among 446,000 writes and 467,000 reads, and 22 in the new mode `unreadable`. The documents' own verdict failed in 7 of the 13.
**Every finding is of a known issue.** No saved add, set or put was lost, and no read missed a write that was known not to be degraded unless it said `degraded` itself or its owners had been declared dead.
All three sabotage modes failed, and every forgery was caught. But `sabotage-quorums` was no sabotage, as the next section explains.

This was the dev profile, with quorum reads as the default. Up to seven runs at a time shared eight cores of a machine whose load average often passed 100, so the counts cannot be compared closely with those above.
The recorder's set-up had changed in two ways, and its judgements in none: it readmits a name with `--after-removal`, and gives orders through nodes with wrong clocks too.

| Mode | Seed | Faults | Writes | Reads | Broken, by the documents | Broken, by the requirements | Avoidable findings |
|---|--:|--:|--:|--:|---|---|--:|
| `undead` | 280101 | 9 | 51,428 | 52,543 | D8 | B2 B3 B5 B7 B14 B21 | 3 |
| `churn` | 280102 | 16 | 60,220 | 63,240 | none | B2 B3 B4 B5 B7 B13 B14 B21 | 37 |
| `moves` | 280103 | 11 | 49,381 | 50,721 | D20 | B2 B3 B5 B7 B14 B21 | 12 |
| `disks` | 280104 | 11 | 24,932 | 27,119 | D8 | B3 B5 B7 B21 | 3 |
| `retries` | 280105 | 13 | 40,488 | 40,887 | none | B3 B5 B7 B13 B21 | 1 |
| `all` | 280106 | 9 | 33,159 | 34,888 | D20 | B2 B3 B5 B7 B14 B21 | 15 |
| `slow` | 280107 | 11 | 26,317 | 29,192 | none | B3 B5 B7 B21 | 96 |
| `overload` | 280108 | 16 | 19,592 | 23,052 | none | B3 B5 B7 B21 | 4 |
| `links` | 280109 | 17 | 25,866 | 28,658 | D20 | B2 B3 B5 B7 B14 B21 | 37 |
| `leases` | 280110 | 8 | 23,879 | 25,495 | D8 | B2 B3 B4 B5 B7 B13 B14 B21 | 33 |
| `crashes` | 280111 | 19 | 23,055 | 24,147 | none | B3 | 0 |
| `calm` | 280112 | 0 | 67,880 | 67,337 | none | B2 B3 B14 B21 | 1 |
| `unreadable` | 280205 | 9 | 30,334 | 32,381 | D8 D20 | B3 B4 B5 B7 B13 B21 | 22 |
| `sabotage-disks` | 280117 | 4 | 49,939 | 51,765 | D2 D8 D12 D15 D17 D18 D19 D20 D21 D24 D27 D30 | B2 B3 B5 B6 B7 B13 B14 B18 B21 B22 | 16,156 |
| `sabotage-fsync` | 280118 | 9 | 23,439 | 24,269 | D1 D2 D8 D12 D16 D17 D18 D19 D20 D21 D24 D30 | B1 B2 B3 B5 B6 B7 B14 B18 B21 | 6,972 |
| `sabotage-quorums` | 280119 | 18 | 31,020 | 33,182 | D12 D20 | B2 B3 B4 B5 B7 B13 B14 B21 | 159 |

| Avoidable findings, by [known issue](../../README.md#known-issues) | The twelve modes | At `fc66c4a` | `unreadable` |
|---|--:|--:|--:|
| `HGETALL` answered from a degraded read (fixed) | 0 | 276 | 0 |
| A read can miss a degraded write | 180 | 259 | 18 |
| A retry can count twice, or bring a removed item back | 24 | 0 | 0 |
| A request can be seen in part | 18 | 85 | 2 |
| Concurrent decrements count as one. Six were lost though they followed each other, across a fault | 12 | 5 | 0 |
| A full cart can refuse wrongly | 4 | 1 | 2 |
| `HINCRBY` can give a wrong answer | 4 | 1 | 0 |

Two of the last answered 1,000 for 41,000 and 3,000 for 20,000 with no fault at all, within half a second of an order for three nodes to leave.

| Run | Seed | Checked | Wrong | What was wrong |
|---|--:|---|--:|---|
| `features` | 280113 | 19,270 requests, 169 logins, 39 scans | 0 | |
| `features` | 280114 | 21,788 requests, 96 logins, 35 scans | 0 | |
| `features` | 280115 | 19,669 requests, 106 logins, 29 scans | 0 | |
| `features` | 280116 | 17,869 requests, 175 logins, 10 scans | **2** | A merge revived a line, and one made 15 of 8 |
| `features-machine` | 280206 | 15,789 requests, 69 logins, 12 scans | 0 | |
| `story-abandoned` | 280204 | 5,433 abandoned removals | 0 | |
| `story-renewals` | 280203 | 430 saved renewals, 156 carts left to expire | 0 | |
| `story-blips` | 280201, 280208, 280211 | 35, 6,037 and 6,024 requests. Only the last was the story as it is now | 0 | |
| `story-copies` | 280202 | | No verdict | The story looked for `covers` in the wrong place, and was mended |
| `story-copies` | 280207 | 3 exports and 1 backup, of 2,247 keys. One more of each failed, and said so | 0 | |
| `story-refusals` | 280209 | 100 reused keys, 299 bad contexts, 100 writes through a node that is cut off | 0 | |
| `story-merges` | 280212 | 300 logins | **5** | 3 merges revived a line, and 2 gave a wrong quantity |
| `story-order` | 280210 | 5,922 sequences | **16** | One Redis connection lost its own order, which is a known issue |

Each wrong merge [missed a degraded write](../../docs/concepts.md#merging-a-guests-cart), succeeded without saying `degraded`, and left the shopper's cart wrong for good. In `features` no link was cut:
the guest's write went through a node that had just started on an empty disk.

To show that the new checks can fail, they were run on `fc66c4a` too. `refusals` has not been seen to fail, and nor has the half of `copies` that restores backups.

| Run on `fc66c4a` | Seed | What was wrong |
|---|--:|---|
| `unreadable` | 280307 | 2,399 saved writes were lost, among much else |
| `features-machine` | 280308 | 77 answers, of which 31 lacked a key or a line |
| `story-abandoned` | 280304 | 540 of 5,707 abandoned commands removed a later write |
| `story-renewals` | 280303 | 82 of 309 renewed carts were lost |
| `story-copies` | 280302 | Exports lacked 19 saved carts |
| `story-blips` | 280301, 280305 | Nothing. So the story was given bursts, and then bursts of reads with every link cut |
| `story-blips` | 280306 | A burst of reads was not served in 25 s |

## `d8bb103`, in one command

`testing/recorder/all 280401 --jobs 5` took 552 s, on eight cores. **Failed: 110 avoidable findings in 9 of 13 modes**, among 362,000 writes and 391,000 reads, **and one new bug that loses saved adds.**
The load average was 450 to 620 during the first five runs. They made few faults, and four broke D6 in the same seconds though they share nothing but the machine, so that is put down to it.

| Mode | Seed | Faults | Writes | Reads | Broken, by the documents | Broken, by the requirements | Avoidable findings |
|---|--:|--:|--:|--:|---|---|--:|
| `undead` | 280401 | 2 | 24,663 | 27,084 | D6 | B3 B5 B7 B21 | 11 |
| `churn` | 280402 | 4 | 28,368 | 31,936 | D6 | B3 B5 B7 B21 | 7 |
| `moves` | 280403 | 5 | 27,297 | 30,559 | D6 | B2 B3 B5 B7 B14 B21 | 6 |
| `disks` | 280404 | 8 | 9,374 | 11,084 | D6 | B3 B4 B5 B7 B13 B21 | 5 |
| `retries` | 280405 | 6 | 9,572 | 11,601 | none | B3 | 0 |
| `all` | 280406 | 11 | 34,002 | 36,140 | D20 | B3 B5 B7 B21 | 2 |
| `slow` | 280407 | 13 | 24,154 | 26,887 | none | B3 B5 B7 B21 | 27 |
| `overload` | 280408 | 14 | 18,817 | 21,107 | none | B3 B21 | 0 |
| `links` | 280409 | 14 | 24,728 | 27,368 | D20 | B3 B5 B7 B21 | 24 |
| `leases` | 280410 | 19 | 32,814 | 35,098 | none | B2 B3 B5 B7 B14 B21 | 27 |
| `crashes` | 280411 | 20 | 30,992 | 33,594 | none | B3 B21 | 0 |
| `unreadable` | 280412 | 14 | 30,680 | 32,841 | none | B2 B3 B5 B7 B14 B21 | 1 |
| `calm` | 280413 | 0 | 66,486 | 65,491 | none | B3 | 0 |
| `sabotage-disks` | 280426 | 2 | 61,010 | 61,622 | D2 D12 D17 D18 D19 D20 D21 D24 D27 D30 | B2 B3 B5 B6 B7 B13 B14 B18 B21 B22 | 10,518 |
| `sabotage-fsync` | 280427 | 13 | 8,837 | 9,187 | D1 D2 D17 D18 D19 D20 D21 D24 D30 | B1 B2 B3 B5 B6 B7 B14 B18 B21 | 1,393 |
| `sabotage-quorums` | 280428 | 18 | 18,898 | 21,712 | D5 D6 D20 | B3 B4 B5 B7 B13 B21 | 313 |

All 110 are of known issues: 89 reads missed a degraded write, 9 showed a retry twice or again, 8 saw a request in part, 3 decrements were lost, and `HINCRBY` answered too little once.

| Run | Seed | Checked | Wrong | What was wrong |
|---|--:|---|--:|---|
| `features` | 280414 | 16,629 requests on 499 keys, 159 logins and 20 whole scans | 0 |  |
| `features` | 280415 | 18,305 requests on 538 keys, 145 logins and 27 whole scans | 1 | lost, after a write that failed or may have been degraded (1) |
| `features` | 280416 | 18,807 requests on 542 keys, 122 logins and 26 whole scans | 0 |  |
| `features` | 280417 | 16,450 requests on 467 keys, 90 logins and 29 whole scans | 0 |  |
| `features-machine` | 280418 | 15,874 requests on 479 keys, 143 logins and 32 whole scans | 0 |  |
| `story-abandoned` | 280419 | 6,164 abandoned removals | 0 |  |
| `story-renewals` | 280420 | 528 saved renewals, 147 carts left to expire | 0 |  |
| `story-blips` | 280421 | 6,028 requests in a blip | 0 |  |
| `story-copies` | 280422 | 4 exports that succeeded, 1 backups that succeeded, 1 backups that failed, 1,428 keys in exports, 389 keys in backups | 0 |  |
| `story-refusals` | 280423 | 100 reused keys, 299 bad contexts, 100 writes through a node that is cut off | 0 |  |
| `story-merges` | 280424 | 300 logins | 0 |  |
| `story-order` | 280425 | 5,884 sequences | 16 | a connection lost its own order (16) |

**The new bug, in seed 280415: a deadline from before a `DEL` takes adds from after it.** A cart got a line and a deadline in a data center that was cut off. The other side then answered a `DEL`,
which could see neither, and saved an add. After the heal the old line kept the old deadline alive, and three adds that were made after the `DEL` expired with it.
`story-emptied` was written for it, and with seed 280501 on `7c595b6` lost the add in 20 carts of 20. The same steps lose it on `fc66c4a`.

**`sabotage-quorums` had stopped being one**, here and at `49f8020`. It asked only for R = 1, and `init` now answers that with W = 3. So its refusals were right, and it failed for the wrong reasons.
Its 7 breaches of D12 at `49f8020`, all "a shared line shows too much", were thus under quorums that overlap. They were not traced, and that record was not kept.
It now asks for W = 2 as well, and `all` requires each sabotage to break the promise that it attacks. With seed 280502 on `7c595b6` it broke D12 846 times.

## `3539079`, before one more fix to expiry

`testing/recorder/all 290601 --jobs 5` took 525 s with the release build, on sixteen cores of a machine whose load average was 18 to 86. **Failed: 264 avoidable findings in 11 of 13 modes**,
among 510,000 writes and 533,000 reads, **and three stories.** All 264 are of known issues. **One story's finding is not: a node that is cut off can refuse late.**
Each sabotage broke the promise that it attacks, and every forgery was caught.

| Mode | Seed | Faults | Writes | Reads | Broken, by the documents | Broken, by the requirements | Avoidable findings |
|---|--:|--:|--:|--:|---|---|--:|
| `undead` | 290601 | 5 | 63,681 | 65,658 | D8 D20 | B2 B3 B5 B7 B14 B21 B22 | 8 |
| `churn` | 290602 | 11 | 46,405 | 49,082 | D8 | B2 B3 B5 B7 B13 B14 B21 | 2 |
| `moves` | 290603 | 12 | 44,504 | 46,443 | none | B3 B5 B7 B21 | 1 |
| `disks` | 290604 | 12 | 40,707 | 42,643 | none | B2 B3 B4 B5 B7 B13 B14 B21 | 8 |
| `retries` | 290605 | 14 | 32,779 | 33,195 | none | B2 B3 B5 B7 B14 B21 | 1 |
| `all` | 290606 | 10 | 56,872 | 57,966 | none | B3 B5 B7 B21 | 2 |
| `slow` | 290607 | 14 | 27,670 | 30,648 | none | B2 B3 B5 B7 B14 B21 | 193 |
| `overload` | 290608 | 9 | 19,985 | 22,612 | none | B3 B5 B7 B21 | 0 |
| `links` | 290609 | 18 | 26,794 | 29,126 | D12 D20 | B3 B5 B7 B21 | 17 |
| `leases` | 290610 | 13 | 26,420 | 28,726 | D20 | B3 B5 B7 B21 | 23 |
| `crashes` | 290611 | 14 | 28,948 | 29,756 | none | B3 B21 | 0 |
| `unreadable` | 290612 | 7 | 32,506 | 34,505 | none | B3 B5 B7 B21 | 8 |
| `calm` | 290613 | 0 | 63,019 | 62,578 | none | B3 B21 | 1 |
| `sabotage-disks` | 290627 | 1 | 63,410 | 63,856 | D2 D12 D17 D18 D19 D20 D21 D24 D27 D30 | B2 B3 B5 B6 B7 B13 B14 B18 B21 B22 | 8,492 |
| `sabotage-fsync` | 290628 | 11 | 21,837 | 21,890 | D1 D2 D12 D16 D17 D18 D19 D20 D21 D24 D30 | B1 B2 B3 B5 B6 B7 B14 B18 B21 | 8,407 |
| `sabotage-quorums` | 290629 | 14 | 40,157 | 43,051 | D12 D17 D18 D19 D20 D24 D30 | B2 B3 B4 B5 B6 B7 B13 B14 B21 | 1,343 |

| Avoidable findings, by [known issue](../../README.md#known-issues) | How many | Of those, in `slow` |
|---|--:|--:|
| A read can miss a degraded write. Four were writes by Redis commands, which cannot say that they were degraded | 174 | 129 |
| A retry can count twice, or bring a removed item back. Slow nodes alone made that last for 3 s | 66 | 63 |
| A request can be seen in part | 15 | 0 |
| Concurrent decrements count as one. One was lost though they followed each other, across a fault | 6 | 1 |
| A full cart can refuse wrongly | 3 | 0 |

**In the last reads no saved add, set or put was lost**, none counted twice, and the owners agreed. The six decrements stayed lost. One `DEL` missed a degraded write with every node in reach, and left its two lines for good.
Another 137 adds and sets outlived a `DEL`, `HDEL` or `HSET` that was answered while some node was away or just back, which the recorder does not count as avoidable.

**The three breaches of D12 in `links`, "a shared line shows too much", are a request seen in part.** A degraded write set ten lines and removed twenty. Another client read it and edited the cart,
which spread the removals ahead of the sets. For about 0.2 s, three reads showed the removals beside the old quantities.

| Run | Seed | Checked | Wrong | What was wrong |
|---|--:|---|--:|---|
| `features` | 290614 | 17,877 requests on 504 keys (12,699 of them clean), 146 logins and 33 whole scans | 0 |  |
| `features` | 290615 | 10,934 requests on 323 keys (8,203 of them clean), 90 logins and 16 whole scans | 0 |  |
| `features` | 290616 | 6,133 requests on 193 keys (4,891 of them clean), 92 logins and 14 whole scans | 0 |  |
| `features` | 290617 | 5,430 requests on 162 keys (3,873 of them clean), 140 logins and 13 whole scans | 0 |  |
| `features-machine` | 290618 | 22,646 requests on 631 keys (14,566 of them clean), 263 logins and 31 whole scans | 0 |  |
| `story-abandoned` | 290619 | 6,034 abandoned removals | 0 |  |
| `story-renewals` | 290620 | 386 saved renewals, 164 carts left to expire | 0 |  |
| `story-emptied` | 290621 | 20 carts used again | 0 |  |
| `story-blips` | 290622 | 6,048 requests in a blip | 0 |  |
| `story-copies` | 290623 | 4 exports that succeeded, 2 backups that succeeded, 1,222 keys in exports, 1,010 keys in backups | 0 |  |
| `story-refusals` | 290624 | 100 reused keys, 299 bad contexts, 100 writes through a node that is cut off | 16 | a node that was cut off did not refuse within 2 s (16) |
| `story-merges` | 290625 | 300 logins | 26 | a merge gave a wrong quantity (14); a merge brought back a removed line (12) |
| `story-order` | 290626 | 7,308 sequences | 22 | a connection lost its own order (22) |

`story-emptied` now passes. The wrong merges and the lost order are known issues, and the histories that were read show their known causes.
The machine's wall clock stepped forward several times, which cut short the `features` runs with seeds 290615 to 290617.

**The new finding, in seed 290624, breaks D7.** Ten seconds after an idle node was cut off, its first 16 writes, which were sent together, were refused after 4.9 s and not within 2 s. The other 84 were refused in time.
No answer was wrong, but a stock Redis client resends after 2 s. The story was run nine more times, to see whether this comes back and whether the fixes brought it. It does, and they did not.

| `story-refusals` on | Seeds that passed | Seeds that failed |
|---|---|---|
| `3539079` | 290624, 290701 | 290702: 12 refusals were late, at about 2.3 s |
| `fc66c4a` | 290624, 290702, 290703, 290704, 290706 | 290705: 16 were late, the first at 2.4 s |

The cause was not traced. A node gives up on a peer 4.8 s after it first asks it in vain (`GIVE_UP_SILENCE`), so it is likely that the idle node had not yet asked every peer, or had asked one only lately.

## `5d72a40`, a short check after the last fix

One fix to expiry, `f0a0a9d`, came after the whole check above. Only these seven runs were made after it, side by side, with the release build on twenty cores:
`testing/recorder/all 300801 features features features story-renewals story-emptied all calm --jobs 7`. They took 132 s, at a load average of 3 to 15.

**Failed: 7 avoidable findings in the two modes**, among 129,000 writes and 129,000 reads. All are of known issues, and none is about expiry. The other five runs passed, and every forgery was caught.

| Mode | Seed | Faults | Writes | Reads | Broken, by the documents | Broken, by the requirements | Avoidable findings |
|---|--:|--:|--:|--:|---|---|--:|
| `all` | 300806 | 10 | 61,856 | 62,042 | none | B3 B5 B7 B21 | 4 |
| `calm` | 300807 | 0 | 67,572 | 67,353 | none | B2 B3 B14 B21 | 3 |

| Avoidable findings, by [known issue](../../README.md#known-issues) | In `all` | In `calm` |
|---|--:|--:|
| Concurrent decrements count as one | 0 | 2 |
| A retry can count twice, or bring a removed item back | 1 | 1 |
| `HINCRBY` can give a wrong answer. Both are one reply, of just what was added, 0.3 s after three nodes began to leave | 2 | 0 |
| A read can miss a degraded write | 1 | 0 |

| Run | Seed | Checked | Wrong |
|---|--:|---|--:|
| `features` | 300801 | 22,220 requests on 622 keys (18,538 of them clean), 156 logins and 42 whole scans | 0 |
| `features` | 300802 | 17,249 requests on 503 keys (11,076 of them clean), 111 logins and 21 whole scans | 0 |
| `features` | 300803 | 18,425 requests on 532 keys (10,828 of them clean), 158 logins and 15 whole scans | 0 |
| `story-renewals` | 300804 | 413 saved renewals, 176 carts left to expire | 0 |
| `story-emptied` | 300805 | 20 carts used again | 0 |

## `9648f46`, with fewer excuses and eleven more stories

`testing/recorder/all 310101 --jobs 5` took 526 s with the dev build, on eight cores of a machine whose load average was 12 to 74. **Failed: 441 avoidable findings in 10 of 13 modes**,
among 400,000 writes and 430,000 reads, **two runs of `features` and three stories.** Each sabotage broke the promise that it attacks, and every forgery was caught.

The checker then excused more than [what no store can do](../../docs/impossible.md): every answer that said `degraded`, late writes, and owners declared dead.
While any node at all was away, it also excused a retry that counted twice, and whatever a `DEL`, `HSET` or `HINCRBY` had missed. Those excuses are gone, and the same records now have **2,093 findings in 12 modes**.
Whatever was a finding still is, though a few are now put down to a retry. Later runs must be compared with the last column.

| Mode | Seed | Faults | Writes | Reads | Broken, by the documents | Broken, by the requirements | Avoidable findings, as before | With fewer excuses |
|---|--:|--:|--:|--:|---|---|--:|--:|
| `undead` | 310101 | 5 | 45,135 | 47,910 | D12 D20 D24 | B2 B3 B5 B7 B14 B21 | 73 | 289 |
| `churn` | 310102 | 7 | 40,366 | 41,856 | none | B3 B5 B7 B21 | 0 | 1 |
| `moves` | 310103 | 12 | 36,633 | 39,113 | none | B3 B5 B7 B21 | 1 | 32 |
| `disks` | 310104 | 10 | 25,262 | 26,760 | none | B3 B5 B7 B21 B22 | 0 | 28 |
| `retries` | 310105 | 12 | 34,395 | 37,063 | none | B3 B5 B7 B13 B21 | 10 | 12 |
| `all` | 310106 | 10 | 29,025 | 31,017 | D20 | B3 B5 B7 B21 | 27 | 84 |
| `slow` | 310107 | 10 | 26,529 | 29,888 | none | B3 B5 B7 B21 | 268 | 1,256 |
| `overload` | 310108 | 18 | 16,209 | 19,189 | D12 D20 | B3 B5 B7 B21 | 6 | 35 |
| `links` | 310109 | 15 | 27,555 | 29,905 | D20 | B3 B4 B5 B7 B13 B21 | 5 | 199 |
| `leases` | 310110 | 11 | 38,201 | 41,138 | none | B3 B4 B5 B7 B13 B21 | 17 | 92 |
| `crashes` | 310111 | 17 | 12,737 | 13,464 | none | B3 | 0 | 0 |
| `unreadable` | 310112 | 9 | 24,928 | 27,672 | none | B3 B4 B5 B7 B13 B21 | 33 | 64 |
| `calm` | 310113 | 0 | 43,300 | 44,560 | none | B3 B21 | 1 | 1 |
| `sabotage-disks` | 310127 | 1 | 44,630 | 45,742 | D2 D12 D16 D17 D18 D19 D20 D21 D24 D27 D30 | B2 B3 B5 B6 B7 B13 B14 B18 B21 B22 | 6,459 | 6,737 |
| `sabotage-fsync` | 310128 | 10 | 13,257 | 13,516 | D1 D2 D17 D18 D19 D20 D21 D24 D30 | B1 B2 B3 B5 B6 B7 B14 B18 B21 | 2,743 | 2,981 |
| `sabotage-quorums` | 310129 | 18 | 37,689 | 40,548 | D12 D15 D17 D19 D20 D24 D30 | B2 B3 B5 B6 B7 B14 B21 | 3,425 | 4,498 |

| Avoidable findings, by [known issue](../../README.md#known-issues) | As before | With fewer excuses |
|---|--:|--:|
| **New:** a read that says `degraded` lacks a write that is in reach. All but 20 were in `slow`, where [it gives up on slow owners](../bugs/read-gives-up-on-slow-owners.md) | 0 | 915 |
| A retry can count twice, or bring a removed item back | 124 | 837 |
| A read can miss a degraded write | 238 | 243 |
| A request can be seen in part. One such read also showed too much on a shared line | 48 | 48 |
| Replaced or removed owners give stale reads that are not flagged | 18 | 18 |
| Two owners on old or empty disks answer before they have caught up | 0 | 17 |
| `HINCRBY` can give a wrong answer | 12 | 14 |
| Concurrent decrements count as one | 1 | 1 |

| Run | Seed | Checked | Wrong | What was wrong |
|---|--:|---|--:|---|
| `features` | 310114 | 17689 requests on 542 keys (14063 of them clean), 91 logins and 28 whole scans | 0 |  |
| `features` | 310115 | 17817 requests on 524 keys (13333 of them clean), 102 logins and 20 whole scans | 1 | lost, after a write that failed or may have been degraded (1) |
| `features` | 310116 | 20099 requests on 567 keys (15173 of them clean), 150 logins and 50 whole scans | 1 | deleted, replaced or expired, and shown again, after a write that failed or may have been degraded (1) |
| `features` | 310117 | 17522 requests on 498 keys (9831 of them clean), 178 logins and 18 whole scans | 0 |  |
| `features-machine` | 310118 | 20539 requests on 575 keys (15193 of them clean), 200 logins and 42 whole scans | 0 |  |
| `story-abandoned` | 310119 | 6,389 abandoned removals | 0 |  |
| `story-renewals` | 310120 | 418 saved renewals, 155 carts left to expire | 0 |  |
| `story-emptied` | 310121 | 20 carts used again | 0 |  |
| `story-blips` | 310122 | 6,057 requests in a blip | 0 |  |
| `story-copies` | 310123 | 4 exports that succeeded, 1 backups that failed, 1 backups that succeeded, 1,619 keys in exports, 851 keys in backups | 0 |  |
| `story-refusals` | 310124 | 100 reused keys, 299 bad contexts, 100 writes through a node that is cut off | 16 | a node that was cut off did not refuse within 2 s (16) |
| `story-merges` | 310125 | 300 logins | 3 | a merge brought back a removed line (2); a merge gave a wrong quantity (1) |
| `story-order` | 310126 | 8,577 sequences | 36 | a connection lost its own order (36) |

**The loss in seed 310115 is new:** [an `EXPIRE` that answered 0 gave a deadline all the same](../bugs/expire-answers-zero.md), and a later line expired with it.
In seed 310116 a `SET` with a lifetime made its read on a node that was cut off from every copy of the value before it. That value stayed, and showed again once the new one had expired. No store can avoid that, and `features` does not excuse it.
The three stories fail for known issues. Two more runs of the `features` of `fc66c4a`, with seeds 310151 and 310152, found nothing wrong in 37,036 requests.

These are the first runs of the new stories, on the same build. Six fail for known issues, as they should. The five that pass have not been seen to fail.

| Run | Seed | Checked | Wrong | What was wrong |
|---|--:|---|--:|---|
| `story-lowerings` | 310201 | 2,864 saved lowerings | 907 | Lines were left too high: 414 with no fault, and 493 among faults |
| `story-degraded` | 310202, 310216 | 3,189 and 3,591 uses of a write | 593, 734 | As below. The story was then given a slow link out of one data center |
| `story-degraded` | 310231 | 3,980 uses of a write | 1,198 | 317 reads missed it, 344 `HINCRBY`s did not count it, and 537 `DEL`s, `HDEL`s and `HSET`s left a cart wrong for good |
| `story-replies` | 310203 | 16,674 replies, 200 adds to another client's text | 1,857 | 1,627 adds to text or a string were not refused, and 230 sequences were not answered in turn |
| `story-races` | 310204 | | No verdict | The story used a name before it was set, and was mended |
| `story-races` | 310221 | 2,315 adds with racing attempts | 24 | Reads counted an add twice: 5 with no fault, 1 with slow links, 2 during joins and 16 among cuts |
| `story-halves` | 310205 | 7,171 reads | 19 | A request was seen in part |
| `story-stale-disks` | 310206 | 6,480 reads | 1,250 | Nodes answered before they had caught up: 1,080 times with old or empty disks, and 170 as new owners |
| `story-tokens` | 310211 | 78 requests | 0 | |
| `story-sizes` | 310212 | 441 values | 0 | |
| `story-erasure` | 310213 | 400 deleted carts | 0 | |
| `story-hot` | 310214 | 167,040 saved adds to one cart | 0 | |
| `story-stranger` | 310215 | 409 strict reads | 0 | |

Eight more runs on that build used the recorder's options, which `all` leaves out: `testing/recorder/all 310301 all,hot retries,hot …` took 345 s. **All failed, with 1,541 avoidable findings**
among 313,000 writes and 305,000 reads. None is of a new kind.

| Mode | Seed | Faults | Writes | Reads | Broken, by the documents | Broken, by the requirements | Avoidable findings |
|---|--:|--:|--:|--:|---|---|--:|
| `all,hot` | 310301 | 7 | 18,266 | 16,664 | none | B2 B3 B5 B7 B14 B21 | 77 |
| `retries,hot` | 310302 | 12 | 35,436 | 33,062 | D20 | B2 B3 B5 B7 B14 B21 | 11 |
| `churn,few-partitions` | 310303 | 14 | 42,008 | 43,378 | none | B2 B3 B5 B7 B14 B21 | 17 |
| `disks,hot` | 310304 | 12 | 34,430 | 32,220 | none | B2 B3 B5 B7 B14 B21 | 44 |
| `links,long` | 310305 | 1 | 36,605 | 39,604 | D12 D20 | B2 B3 B5 B7 B14 B21 | 1,137 |
| `moves,local` | 310306 | 12 | 63,612 | 65,019 | none | B2 B3 B5 B7 B14 B21 | 1 |
| `crashes,hot` | 310307 | 11 | 26,228 | 23,817 | none | B2 B3 B14 B21 | 76 |
| `undead,hot` | 310308 | 6 | 55,963 | 51,116 | D8 D12 D20 D24 | B2 B3 B5 B7 B14 B21 | 178 |

Of those, 997 saw a request in part, 903 of them in the one cut of 65 s. 298 were retries, 119 lost decrements, 61 missed a degraded write, 57 came from owners declared dead, 6 said `degraded`, and 3 were refusals by a full cart.
So `hot` finds lost decrements, and `long` requests seen in part, far more often than the plain modes do. `all` now has one run of each.

Eleven runs with seeds from 310401 to 310442 tried the stories on unfinished builds of the fixes, and are no verdict on any commit. `stale-disks`, `stranger`, `order`, `races` and `merges` passed.
`replies` failed twice, and `degraded`, `halves`, `slow` and `links` once each.

## `15b8eee`, after the second round of fixes

`testing/recorder/all 320101 --jobs 8` took 451 s with the dev build, on sixteen cores of a machine whose load average rose from 12 to over 270. **Failed: 686 avoidable findings in 6 of 15 modes**,
among 386,000 writes and 420,000 reads, **two runs of `features` and two stories.** No saved write was lost, and no read that was not degraded counted a retry twice.
Each sabotage broke the promise that it attacks, and every forgery was caught. The machine was busier than for `9648f46`, so each run did less.

| Mode | Seed | Faults | Writes | Reads | Broken, by the documents | Broken, by the requirements | Avoidable findings |
|---|--:|--:|--:|--:|---|---|--:|
| `undead` | 320101 | 6 | 39,935 | 42,409 | none | B3 B5 B7 B21 | 0 |
| `churn` | 320102 | 7 | 20,809 | 23,328 | none | B3 B5 B7 B21 | 0 |
| `moves` | 320103 | 8 | 19,723 | 22,526 | none | B3 B5 B21 | 0 |
| `disks` | 320104 | 16 | 18,941 | 21,114 | none | B3 B5 B13 B21 | 0 |
| `retries` | 320105 | 8 | 23,482 | 27,039 | none | B3 B4 B5 B7 B13 B21 | 0 |
| `all` | 320106 | 9 | 26,703 | 29,519 | none | B3 B5 B7 B21 | 0 |
| `slow` | 320107 | 13 | 14,166 | 17,184 | none | B3 B5 B7 B21 | 631 |
| `overload` | 320108 | 16 | 18,014 | 21,384 | none | B3 B5 B7 B21 | 0 |
| `links` | 320109 | 18 | 22,636 | 25,200 | none | B3 B4 B5 B7 B13 B21 | 1 |
| `leases` | 320110 | 12 | 24,672 | 26,639 | none | B3 B5 B7 B21 | 12 |
| `crashes` | 320111 | 11 | 34,625 | 36,921 | none | B3 B21 | 1 |
| `unreadable` | 320112 | 9 | 33,149 | 34,679 | none | B3 B5 B7 B21 | 0 |
| `calm` | 320113 | 0 | 43,773 | 44,886 | none | B3 | 0 |
| `all,hot` | 320138 | 11 | 31,520 | 30,192 | D20 | B3 B5 B7 B21 | 40 |
| `links,long` | 320139 | 4 | 14,243 | 17,320 | none | B3 B5 B7 B21 | 1 |
| `sabotage-disks` | 320140 | 3 | 16,475 | 18,285 | D2 D6 D12 D17 D18 D19 D20 D21 D24 D27 D30 | B2 B3 B5 B6 B7 B13 B14 B18 B21 B22 | 6,017 |
| `sabotage-fsync` | 320141 | 9 | 9,582 | 9,997 | D1 D2 D12 D16 D17 D18 D19 D20 D21 D24 D30 | B1 B2 B3 B5 B6 B7 B13 B14 B18 B21 | 2,749 |
| `sabotage-quorums` | 320142 | 17 | 24,411 | 27,419 | D12 D17 D18 D19 D20 D24 D29 D30 | B3 B5 B6 B7 B21 | 3,664 |

The thirteen modes that both commits ran, by the causes that `all` guesses from a finding's words:

| Avoidable findings | `9648f46` | `15b8eee` | Of those, in `slow` |
|---|--:|--:|--:|
| A read that says `degraded` lacks a write that is in reach | 915 | 575 | 575 |
| A retry counts twice, or a removed item whose add was retried shows | 837 | 35 | 35 |
| A read, `DEL` or `HSET` misses a degraded write | 243 | 23 | 17 |
| A request is seen in part | 48 | 0 | 0 |
| Replaced or removed owners give stale reads | 18 | 0 | 0 |
| Old or empty disks answer before they have caught up | 17 | 0 | 0 |
| `HINCRBY` gives a wrong answer, or none | 14 | 12 | 4 |
| Concurrent decrements count as one | 1 | 0 | 0 |
| In all | 2,093 | 645 | 631 |

All fifteen modes, by what the histories show:

| Cause | How many | Where |
|---|--:|---|
| [A link that has just become slow is taken for a cut](../bugs/slow-link-taken-for-a-cut.md) | 631 | `slow`, all in the 11 s in which the links carried 0.1 Mbit/s. 606 were degraded reads and 10 were `strict`. One `DEL` and one `HSET` left a cart wrong for good |
| [A request can be seen in part](../bugs/request-seen-in-part.md) | 40 | `all,hot`, on three carts, each just after edits that built on degraded reads. None lasted. These break D20 |
| **New:** [`HINCRBY` answers nil with healthy owners in reach](../bugs/nil-with-owners-in-reach.md) | 8 | 7 in `leases` and 1 in `crashes` |
| **New:** [a degraded write is answered before its mark has arrived](../bugs/answered-before-its-mark.md) | 6 | 5 in `leases` and 1 in `links` |
| Not traced: a degraded read counted a retry twice | 1 | `links,long`, through a node behind a one-way cut, under a second after the retry |

| Run | Seed | Checked | Wrong | What was wrong |
|---|--:|---|--:|---|
| `features` | 320114 | 14486 requests on 486 keys (8019 of them clean), 92 logins and 4 whole scans | 0 |  |
| `features` | 320115 | 16143 requests on 531 keys (10752 of them clean), 83 logins and 11 whole scans | 1 | deleted, replaced or expired, and shown again, after a write that failed or may have been degraded (1) |
| `features` | 320116 |  | **no verdict** |  |
| `features` | 320117 | 19474 requests on 629 keys (14766 of them clean), 101 logins and 20 whole scans | 0 |  |
| `features-machine` | 320118 | 17646 requests on 534 keys (12450 of them clean), 67 logins and 18 whole scans | 0 |  |
| `story-abandoned` | 320119 | 4,934 abandoned removals | 0 |  |
| `story-renewals` | 320120 | 644 saved renewals, 156 carts left to expire | 0 |  |
| `story-emptied` | 320121 | 20 carts used again | 0 |  |
| `story-blips` | 320122 | 6,044 requests in a blip | 0 |  |
| `story-copies` | 320123 | 4 exports that succeeded, 2 backups that succeeded, 1,400 keys in exports, 1,143 keys in backups | 0 |  |
| `story-refusals` | 320124 | 100 reused keys, 299 bad contexts, 100 writes through a node that is cut off | 0 |  |
| `story-merges` | 320125 | 300 logins | 0 |  |
| `story-order` | 320126 | 2,958 sequences | 0 |  |
| `story-degraded` | 320127 | 2,244 uses of a degraded write, 1,756 uses of another write | 0 |  |
| `story-stale-disks` | 320128 | 5,040 reads | 0 |  |
| `story-races` | 320129 | 1,888 adds with racing attempts | 0 |  |
| `story-lowerings` | 320130 | 3,569 saved lowerings | 0 |  |
| `story-replies` | 320131 | 15,124 replies, 200 adds to another client's text | 65 | an add to text was not refused (43); an add to a string was not refused (22) |
| `story-halves` | 320132 | 7,211 reads of a request with two changes | 24 | a request was seen in part (24) |
| `story-hot` | 320133 | 41,290 saved adds to one cart | 0 |  |
| `story-stranger` | 320134 | 409 strict reads with every owner up | 0 |  |
| `story-sizes` | 320135 | 441 values | 0 |  |
| `story-erasure` | 320136 | 400 deleted carts | 0 |  |
| `story-tokens` | 320137 | 78 requests with or without a token | 0 |  |

- In seed 320115 a `SET` was saved in a data center that was cut off. The other side's later `SET`s and `GETDEL` could not see it, and it showed after the heal. No store can avoid that.
- Seed 320116 has no verdict because the recorder failed. Two of its threads started nodes at once, and `lib/lifetimes.py` passes their clocks through the one environment of the process.
- The twenty histories that `replies` printed fall in or just before cuts, and are of [an add to text in a cut](../bugs/add-to-text-in-a-cut.md). The node need not be on the small side, if two of the key's owners are.
- Of the ten that `halves` printed, six are the known issue. **Four are new:** [a degraded read shows half of a request](../bugs/degraded-read-shows-half.md), after an edit that followed a quorum read.

Two more runs of the `features` of `fc66c4a`, with seeds 320201 and 320202, found nothing wrong in 32,446 requests. Fifteen scripts that had reproduced bugs of `fc66c4a` on real nodes were run once each, and all passed.

**A test of storms at 300 nodes failed.** It kills twenty nodes and cuts off a data center under load, and it ran beside all of the above. No answer was wrong, and the audit found 100,000 carts right.
But 905,000 requests went unanswered, and the hot cart's load got no answer at all, even before the first fault.
It was run once more, with the sixteen cores to itself, and failed in the same way: no wrong answer, and 867,000 requests unanswered. The cores were full, and traffic between nodes grew from 170 MB/s to 1,400 MB/s a minute after the heal.
**`9648f46` then passed it on the same cores**, at 43 MB/s before the faults and 51 MB/s after them. So [this is new](../bugs/collapse-at-300-nodes.md).

**One more new bug came from two earlier runs on unfinished builds**, `links` with seed 9102 and `overload` with 9104. In each, one read that was not degraded
[counted a retry twice after another of its lines was edited](../bugs/one-dot-stands-for-a-record.md). The runs above did not meet it, but the simulator shows it on this commit. It has been fixed since.

## `99779d2`, before the third round of fixes

`testing/recorder/all 330101 --jobs 4` took 857 s with the dev build, on six cores of a machine whose load average was 22 to 84. **Failed: 33 avoidable findings in 5 of 15 modes**,
among 340,000 writes and 375,000 reads, **and two stories.** No saved write was lost. Each sabotage broke the promise that it attacks, and every forgery was caught.
The fall from 686 is no gain: the code is nearly the same, and this seed of `slow` did not meet the bug that made 631 of those. The recorder's judgements had not changed.

| Mode | Seed | Faults | Writes | Reads | Broken, by the documents | Broken, by the requirements | Avoidable findings |
|---|--:|--:|--:|--:|---|---|--:|
| `undead` | 330101 | 6 | 27,835 | 30,839 | D8 | B3 B5 B7 B13 B21 | 2 |
| `churn` | 330102 | 7 | 23,361 | 26,081 | none | B3 B5 B7 B21 | 0 |
| `moves` | 330103 | 11 | 39,097 | 42,723 | none | B3 B5 B7 B21 | 2 |
| `disks` | 330104 | 11 | 24,438 | 26,850 | none | B3 B5 B21 | 0 |
| `retries` | 330105 | 7 | 19,458 | 22,120 | none | B3 B5 B7 B21 | 0 |
| `all` | 330106 | 12 | 13,642 | 15,755 | D20 | B3 B5 B7 B21 | 18 |
| `slow` | 330107 | 6 | 14,116 | 17,020 | none | B3 | 0 |
| `overload` | 330108 | 13 | 12,441 | 14,653 | none | B3 | 0 |
| `links` | 330109 | 14 | 18,013 | 20,842 | D20 D29 | B3 B4 B5 B7 B13 B21 | 10 |
| `leases` | 330110 | 9 | 16,374 | 19,194 | none | B3 B4 B5 B7 B13 B21 | 1 |
| `crashes` | 330111 | 11 | 20,832 | 22,472 | none | B3 B21 | 0 |
| `unreadable` | 330112 | 9 | 25,008 | 27,142 | none | B3 B5 B7 B21 | 0 |
| `calm` | 330113 | 0 | 45,759 | 46,798 | none | B3 | 0 |
| `all,hot` | 330138 | 7 | 18,450 | 18,548 | none | B3 B5 B7 B21 | 0 |
| `links,long` | 330139 | 3 | 21,207 | 23,786 | none | B3 | 0 |
| `sabotage-disks` | 330140 | 2 | 12,466 | 14,761 | D2 D12 D17 D18 D19 D20 D21 D24 D27 D30 | B2 B3 B5 B6 B7 B13 B14 B18 B21 B22 | 2,884 |
| `sabotage-fsync` | 330141 | 12 | 4,235 | 3,585 | D1 D2 D17 D18 D19 D20 D21 D24 D30 | B1 B2 B5 B6 B7 B14 B18 B21 | 536 |
| `sabotage-quorums` | 330142 | 19 | 19,348 | 21,990 | D12 D15 D17 D20 D24 D30 | B3 B4 B5 B6 B7 B13 B21 | 286 |

| Cause, by the histories | How many | Where |
|---|--:|---|
| [A request can be seen in part](../bugs/request-seen-in-part.md) | 23 | 16 in `all` and 7 in `links`. The one cart that was traced had an edit that built on a degraded read |
| [A degraded write is answered before its mark has arrived](../bugs/answered-before-its-mark.md), going by the times | 3 | 2 in `all` and 1 in `links`, all within 0.1 s of the write's answer |
| **New:** [a `DEL` leaves what an owner that is catching up holds](../bugs/removal-passes-over-an-owner.md) | 2 | `moves`: two lines of one request, which stayed for good |
| A full cart refused a retry whose first attempt was out of reach | 2 | `undead`. [No store can avoid that](../../docs/impossible.md), but the recorder counts it, and it breaks D8 |
| [One dot stands for a whole record](../bugs/one-dot-stands-for-a-record.md) | 1 | `links`, in a `strict` read |
| **New:** [a degraded read counts a retry twice just after a heal](../bugs/settled-twin-travels-alone.md) | 1 | `links` |
| Not traced, and perhaps the same | 1 | `leases`: a degraded read, in a fault, 0.5 s after the last of four attempts |

| Run | Seed | Checked | Wrong | What was wrong |
|---|--:|---|--:|---|
| `features` | 330114 | 18403 requests on 562 keys (13759 of them clean), 138 logins and 24 whole scans | 0 |  |
| `features` | 330115 | 17639 requests on 533 keys (11329 of them clean), 76 logins and 7 whole scans | 0 |  |
| `features` | 330116 | 14968 requests on 517 keys (7386 of them clean), 69 logins and 5 whole scans | 0 |  |
| `features` | 330117 | 16112 requests on 530 keys (10101 of them clean), 65 logins and 12 whole scans | 0 |  |
| `features-machine` | 330118 | 16567 requests on 529 keys (9816 of them clean), 174 logins and 14 whole scans | 0 |  |
| `story-abandoned` | 330119 | 4,023 abandoned removals | 0 |  |
| `story-renewals` | 330120 | 505 saved renewals, 182 carts left to expire | 0 |  |
| `story-emptied` | 330121 | 20 carts used again | 0 |  |
| `story-blips` | 330122 | 6,035 requests in a blip | 0 |  |
| `story-copies` | 330123 | 3 exports that succeeded, 1 exports that failed, 2 backups that succeeded, 1,923 keys in exports, 1,792 keys in backups | 0 |  |
| `story-refusals` | 330124 | 100 reused keys, 299 bad contexts, 100 writes through a node that is cut off | 0 |  |
| `story-merges` | 330125 | 300 logins | 0 |  |
| `story-order` | 330126 | 4,899 sequences | 0 |  |
| `story-degraded` | 330127 | 2,278 uses of a degraded write, 1,722 uses of another write | 0 |  |
| `story-stale-disks` | 330128 | 5,040 reads | 0 |  |
| `story-races` | 330129 | 1,960 adds with racing attempts | 0 |  |
| `story-lowerings` | 330130 | 3,261 saved lowerings | 0 |  |
| `story-replies` | 330131 | 14,151 replies, 200 adds to another client's text | 61 | an add to text was not refused (40); an add to a string was not refused (21) |
| `story-halves` | 330132 | 7,128 reads of a request with two changes | 35 | a request was seen in part (35) |
| `story-hot` | 330133 | 45,957 saved adds to one cart | 0 |  |
| `story-stranger` | 330134 | 395 strict reads with every owner up | 0 |  |
| `story-sizes` | 330135 | 441 values | 0 |  |
| `story-erasure` | 330136 | 400 deleted carts | 0 |  |
| `story-tokens` | 330137 | 78 requests with or without a token | 0 |  |

Both stories failed at `15b8eee` too, and are of known issues.

Three stories were then added. These are all their runs.

| Run | Commit | Seed | Checked | Wrong | What was wrong |
|---|---|--:|---|--:|---|
| `story-reverts` | `99779d2` | 330201 | 335 adds that a reverted node saved, and 179 reads through it that were not degraded | 0 | |
| `story-reverts` | `fc66c4a` | 330301 | 348 and 219 | 4 | A node answered from the past in a cut, with its clocks put back. So the story can fail, but it has not been seen to find a lost write |
| `story-rotation` | `99779d2` | 330201 | 4,194 carts, and 54 uses of an old context | 0 | It has not been seen to fail |
| `story-checkouts` | `99779d2` | 330203 | 724 checkouts | No verdict | This draft of the story was wrong. It took every lowering to come off the oldest units, which nothing promises, and so failed all 724 |
| `story-checkouts` | `99779d2` | 330204 | 1,051 checkouts | **332** | A checkout after 12 or 24 later lowerings left too little, and none after 7 or fewer did. That is [a known issue](../bugs/concurrent-decrements.md) |

## `f99f1d0`, a short check of two fixes

These runs followed the fixes to [`DEL`](../bugs/removal-passes-over-an-owner.md) and to [`HINCRBY`'s nil](../bugs/nil-with-owners-in-reach.md), on six cores at a load average of 79 to 298.
The first three repeat the seeds that had shown those bugs. Neither showed again, which proves little, since a seed does not fix the timing.

| Run | Seed | Checked | Avoidable or wrong | What was wrong |
|---|--:|---|--:|---|
| `moves` | 330103 | 40,369 writes, 43,244 reads | 0 | |
| `crashes` | 320111 | 25,683 writes, 28,354 reads | 0 | |
| `leases` | 320110 | 18,085 writes, 20,799 reads | **2** | A local read missed a degraded write 0.06 s after its answer, in a partial cut. A degraded read counted a retry twice, among flapping links. Neither was traced |
| `disks` | 330402 | 26,207 writes, 29,216 reads | 0 | |
| `features` | 330406 | 16,172 requests, 50 logins, 13 scans | 0 | |
| `story-stale-disks` | 330401 | 4,560 reads | 0 | |
| `story-degraded` | 330403 | 2,291 uses of a degraded write | 0 | |
| `story-order` | 330405 | 4,194 sequences | 0 | |
| `story-replies` | 330404 | 13,653 replies | **36** | An add to text or to a string was not refused, as before |

## `6f02adf`, after the third round of fixes

`testing/recorder/all 340101 --jobs 12` took 333 s with the dev build, on eighteen cores of a machine whose load average was 22 to 116. **Failed: 36 avoidable findings in 6 of 15 modes**,
among 262,000 writes and 294,000 reads, **and two stories and one run of `features`.** No saved write was lost, but one `strict` read was stale. Each sabotage broke the promise that it attacks.
No forgery was missed, though no history of `undead` or `sabotage-fsync` was fit to forge. The judgements are those of `99779d2`, which had 33 findings among 340,000 writes.

| Mode | Seed | Faults | Writes | Reads | Broken, by the documents | Broken, by the requirements | Avoidable findings |
|---|--:|--:|--:|--:|---|---|--:|
| `undead` | 340101 | 3 | 15,462 | 17,634 | D6 D12 | B3 B5 B7 B21 | 6 |
| `churn` | 340102 | 4 | 18,369 | 21,261 | none | B3 B5 B21 | 0 |
| `moves` | 340103 | 7 | 16,733 | 19,237 | none | B3 B5 B7 B21 | 0 |
| `disks` | 340104 | 7 | 14,701 | 17,390 | D6 | B3 B5 B7 B21 | 1 |
| `retries` | 340105 | 3 | 14,015 | 15,894 | none | B3 B21 | 0 |
| `all` | 340106 | 10 | 14,399 | 16,779 | none | B3 B13 B21 | 0 |
| `slow` | 340107 | 8 | 16,763 | 20,141 | none | B3 B21 | 0 |
| `overload` | 340108 | 15 | 6,661 | 8,921 | none | B3 B5 B7 B21 | 0 |
| `links` | 340109 | 16 | 13,449 | 15,927 | none | B3 B5 B7 B21 | 3 |
| `leases` | 340110 | 7 | 10,924 | 13,738 | none | B3 B5 B7 B13 B21 | 0 |
| `crashes` | 340111 | 10 | 15,570 | 17,941 | D6 | B3 B21 | 4 |
| `unreadable` | 340112 | 7 | 12,760 | 14,943 | none | B3 B5 B21 | 0 |
| `calm` | 340113 | 0 | 46,634 | 47,583 | none | B3 | 0 |
| `all,hot` | 340141 | 9 | 25,043 | 23,417 | D8 | B3 B5 B7 B21 | 18 |
| `links,long` | 340142 | 5 | 20,321 | 23,135 | none | B3 B5 B7 B21 | 4 |
| `sabotage-disks` | 340143 | 2 | 32,446 | 34,433 | D2 D12 D17 D18 D19 D20 D21 D24 D27 D30 | B2 B3 B5 B6 B7 B13 B14 B18 B21 B22 | 7,134 |
| `sabotage-fsync` | 340144 | 11 | 14,379 | 15,595 | D1 D2 D12 D16 D17 D18 D19 D20 D21 D24 D29 D30 | B1 B2 B3 B5 B6 B7 B13 B14 B18 B21 | 3,015 |
| `sabotage-quorums` | 340145 | 29 | 27,972 | 29,694 | D12 D16 D17 D18 D19 D20 D24 D30 | B3 B4 B5 B6 B7 B13 B21 | 986 |

Of the four new bugs, [the stale `strict` read](../bugs/read-keeps-ousted-votes.md) has since been fixed. The others are among [the open bugs](../../docs/known-issues.md).

| Cause, by the histories | How many | Where |
|---|--:|---|
| [A link that has just become slow is taken for a cut](../bugs/slow-link-taken-for-a-cut.md) | 14 | `all,hot`: reads missed two degraded writes while the links carried 0.1 Mbit/s |
| A degraded read counts a retry twice, perhaps [as is known](../bugs/settled-twin-travels-alone.md) | 7 | 3 in `links` and 4 in `links,long`, in or just after flapping links. Not traced |
| A full cart refused a retry whose first attempt was out of reach | 4 | `all,hot`: two writes, first sent to members that were being removed. [No store can avoid that](../../docs/impossible.md), but it breaks D8 |
| **New:** a write is late after its coordinator's clock has jumped ahead | 4 | 3 in `crashes` and 1 in `disks`. These break D6 |
| **New:** a read that spans a heal counts the votes of replaced owners | 2 | `undead`: a `strict` read, which breaks D12, and an `HGETALL` |
| **New:** reads miss a write that a node held while it took its name | 2 | `undead`: a read, and a `DEL` that so left a line for good |
| **New:** a read that is not degraded counts a retry twice as a replaced node hands over | 1 | `undead` |
| [A process that takes a name at a new address holds writes](../bugs/writes-refused-with-w-in-reach.md) | 1 | `undead`, for 2.4 s. It breaks D6 |
| Not traced: a read was degraded while nothing was wrong | 1 | `crashes`, 2.3 s after three clocks were put right |

No request was seen in part, where `99779d2` had 23.

| Run | Seed | Checked | Wrong | What was wrong |
|---|--:|---|--:|---|
| `features` | 340114 | 15280 requests on 484 keys (11164 of them clean), 121 logins and 14 whole scans | 0 |  |
| `features` | 340115 | 17953 requests on 556 keys (11741 of them clean), 143 logins and 9 whole scans | 0 |  |
| `features` | 340116 | 16261 requests on 522 keys (10619 of them clean), 143 logins and 11 whole scans | 1 | deleted, replaced or expired, and shown again, after a write that failed or may have been degraded (1) |
| `features` | 340117 | 17114 requests on 547 keys (11163 of them clean), 115 logins and 11 whole scans | 0 |  |
| `features-machine` | 340118 | 15880 requests on 529 keys (9607 of them clean), 106 logins and 6 whole scans | 0 |  |
| `story-abandoned` | 340119 | 4,405 abandoned removals | 0 |  |
| `story-renewals` | 340120 | 629 saved renewals, 171 carts left to expire | 0 |  |
| `story-emptied` | 340121 | 20 carts used again | 0 |  |
| `story-blips` | 340122 | 6,020 requests in a blip | 0 |  |
| `story-copies` | 340123 | 4 exports that succeeded, 2 backups that succeeded, 1,399 keys in exports, 1,125 keys in backups | 0 |  |
| `story-refusals` | 340124 | 100 reused keys, 299 bad contexts, 100 writes through a node that is cut off | 0 |  |
| `story-merges` | 340125 | 300 logins | 0 |  |
| `story-order` | 340126 | 5,956 sequences | 0 |  |
| `story-degraded` | 340127 | 2,380 uses of a degraded write, 1,620 uses of another write | 0 |  |
| `story-stale-disks` | 340128 | 5,040 reads | 0 |  |
| `story-races` | 340129 | 1,779 adds with racing attempts | 0 |  |
| `story-lowerings` | 340130 | 2,622 saved lowerings | 0 |  |
| `story-replies` | 340131 | 12,803 replies, 200 adds to another client's text | 53 | an add to text was not refused (32); an add to a string was not refused (21) |
| `story-halves` | 340132 | 7,305 reads of a request with two changes | 14 | an edit was seen before the request that it built on (14) |
| `story-hot` | 340133 | 47,689 saved adds to one cart | 0 |  |
| `story-stranger` | 340134 | 396 strict reads with every owner up | 0 |  |
| `story-sizes` | 340135 | 441 values | 0 |  |
| `story-erasure` | 340136 | 400 deleted carts | 0 |  |
| `story-tokens` | 340137 | 78 requests with or without a token | 0 |  |
| `story-reverts` | 340138 | 357 adds that a reverted node saved, 180 reads through it that claimed to be right, 3 adds that a reverted node did not save | 0 |  |
| `story-rotation` | 340139 | 54 uses of an old context, 4,217 carts written during a rotation | 0 |  |
| `story-checkouts` | 340140 | 1,172 checkouts with an old context | 0 |  |

- In seed 340116 a `SET … KEEPTTL` was saved in a data center that was cut off. The other side's later `SET`s and `DEL`s could not see it, and it showed after the heal. No store can avoid that.
- `replies` still finds [an add to text in a cut](../bugs/add-to-text-in-a-cut.md). `checkouts`, which had 332 findings, has none.
- All that `halves` found is [an edit that shows before its request](../bugs/edit-shows-before-its-cause.md), and none lasted. Since `9a5b386` the story gives those a name of their own.
  It is as strict as before: the same reads are wrong, and each such cart still fails the run. The name goes by the items alone, so it is no proof of the cause.

Seed 320107 of `slow`, which had 631 findings at `15b8eee`, was run once more beside the above. **It failed with 84**, among 22,921 writes and 25,675 reads, and lost no saved write.
75 were degraded reads and 2 were `strict`. They are of [the same known issue](../bugs/slow-link-taken-for-a-cut.md), in the 11 s in which the links carried 0.1 Mbit/s. No cart was left wrong for good.

## `a316d8b`, before the fourth round of fixes

`testing/recorder/all 410100 --jobs 10` took 407 s with the dev build, on sixteen cores of a machine whose load average was 50 to 142. **Failed: 27 avoidable findings in 4 of 15 modes**,
among 296,000 writes and 334,000 reads, **two stories, and one run of `features`, which lost a saved add.** Each sabotage broke the promise that it attacks, and every forgery was caught. The judgements had not changed.

| Mode | Seed | Faults | Writes | Reads | Broken, by the documents | Broken, by the requirements | Avoidable findings |
|---|--:|--:|--:|--:|---|---|--:|
| `undead` | 410100 | 5 | 23,556 | 26,924 | D6 D20 | B3 B5 B7 B21 | 24 |
| `churn` | 410101 | 5 | 16,262 | 18,407 | none | B3 B5 B7 B13 B21 | 0 |
| `moves` | 410102 | 9 | 30,534 | 34,838 | none | B3 B5 B7 B21 | 1 |
| `disks` | 410103 | 12 | 13,760 | 16,456 | none | B3 | 0 |
| `retries` | 410104 | 8 | 20,215 | 23,639 | none | B3 B4 B5 B7 B13 B21 | 0 |
| `all` | 410105 | 5 | 21,705 | 25,171 | D8 | B3 B5 B7 B21 | 1 |
| `slow` | 410106 | 5 | 9,489 | 11,977 | none | B3 | 0 |
| `overload` | 410107 | 18 | 8,270 | 10,733 | none | B3 B5 B7 B21 | 0 |
| `links` | 410108 | 15 | 14,558 | 17,535 | none | B3 B4 B5 B7 B13 B21 | 0 |
| `leases` | 410109 | 12 | 12,442 | 14,866 | none | B3 B5 B7 B13 B21 | 0 |
| `crashes` | 410110 | 16 | 12,337 | 13,549 | none | B3 B21 | 0 |
| `unreadable` | 410111 | 12 | 21,111 | 24,076 | none | B3 B4 B5 B7 B13 B21 | 0 |
| `calm` | 410112 | 0 | 36,696 | 38,766 | none | B3 | 0 |
| `all,hot` | 410140 | 8 | 39,202 | 37,042 | D5 | B3 B5 B7 B13 B21 | 1 |
| `links,long` | 410141 | 3 | 16,158 | 19,906 | none | B3 | 0 |
| `sabotage-disks` | 410142 | 3 | 32,972 | 35,398 | D2 D8 D12 D16 D17 D18 D19 D20 D21 D24 D27 D30 | B2 B3 B5 B6 B7 B13 B14 B18 B21 B22 | 13,089 |
| `sabotage-fsync` | 410143 | 10 | 14,414 | 14,999 | D1 D2 D12 D16 D17 D18 D19 D20 D21 D24 D30 | B1 B2 B3 B5 B6 B7 B13 B14 B18 B21 | 4,663 |
| `sabotage-quorums` | 410144 | 21 | 25,800 | 28,085 | D12 D15 D16 D17 D19 D20 D24 D30 | B3 B5 B6 B7 B21 | 1,839 |

| Cause, by the histories | How many | Where |
|---|--:|---|
| [An edit shows before the request that it built on](../bugs/edit-shows-before-its-cause.md) | 23 | `undead`: one cart. The edit's context was a degraded read of the side that was cut off |
| **New:** [`HINCRBY` answers with the previous owners' quantity](../bugs/previous-owners-give-a-quantity.md) | 1 | `moves`, just after three mirrors joined |
| [A process that takes a name at a new address holds writes](../bugs/writes-refused-with-w-in-reach.md) | 1 | `undead`, for 2.5 s. It breaks D6 |
| [A write is refused on a link that has just become very slow](../bugs/writes-refused-with-w-in-reach.md), going by the times | 1 | `all,hot`: a write with `w=3`, at 0.1 Mbit/s. It breaks D5 |
| A full cart refused a retry whose first attempt was out of reach | 1 | `all`. [No store can avoid that](../../docs/impossible.md), but it breaks D8 |

| Run | Seed | Checked | Wrong | What was wrong |
|---|--:|---|--:|---|
| `features` | 410113 | 12178 requests on 448 keys (6464 of them clean), 60 logins and 7 whole scans | 0 |  |
| `features` | 410114 | 15481 requests on 494 keys (11776 of them clean), 57 logins and 15 whole scans | 0 |  |
| `features` | 410115 | 12600 requests on 430 keys (9354 of them clean), 74 logins and 13 whole scans | 1 | lost, after a write that failed or may have been degraded (1) |
| `features` | 410116 | 13598 requests on 467 keys (8087 of them clean), 66 logins and 5 whole scans | 0 |  |
| `features-machine` | 410117 | 11624 requests on 413 keys (7612 of them clean), 62 logins and 7 whole scans | 0 |  |
| `story-abandoned` | 410118 | 4,260 abandoned removals | 0 |  |
| `story-renewals` | 410119 | 425 saved renewals, 135 carts left to expire | 0 |  |
| `story-emptied` | 410120 | 20 carts used again | 0 |  |
| `story-blips` | 410121 | 6,030 requests in a blip | 0 |  |
| `story-copies` | 410122 | 4 exports that succeeded, 1 backups that succeeded, 1 backups that failed, 1,206 keys in exports, 352 keys in backups | 0 |  |
| `story-refusals` | 410123 | 100 reused keys, 299 bad contexts, 100 writes through a node that is cut off | 0 |  |
| `story-merges` | 410124 | 300 logins | 0 |  |
| `story-order` | 410125 | 4,307 sequences | 0 |  |
| `story-degraded` | 410126 | 2,236 uses of a degraded write, 1,764 uses of another write | 0 |  |
| `story-stale-disks` | 410127 | 5,520 reads | 0 |  |
| `story-races` | 410128 | 2,128 adds with racing attempts | 0 |  |
| `story-lowerings` | 410129 | 2,622 saved lowerings | 0 |  |
| `story-replies` | 410130 | 14,962 replies, 200 adds to another client's text | 49 | an add to a string was not refused (15); an add to text was not refused (34) |
| `story-halves` | 410131 | 7,340 reads of a request with two changes | 8 | an edit was seen before the request that it built on (8) |
| `story-hot` | 410132 | 61,111 saved adds to one cart | 0 |  |
| `story-stranger` | 410133 | 395 strict reads with every owner up | 0 |  |
| `story-sizes` | 410134 | 441 values | 0 |  |
| `story-erasure` | 410135 | 400 deleted carts | 0 |  |
| `story-tokens` | 410136 | 78 requests with or without a token | 0 |  |
| `story-reverts` | 410137 | 31 adds that a reverted node did not save, 179 reads through it that claimed to be right, 329 adds that a reverted node saved | 0 |  |
| `story-rotation` | 410138 | 54 uses of an old context, 3,989 carts written during a rotation | 0 |  |
| `story-checkouts` | 410139 | 1,037 checkouts with an old context | 0 |  |

The loss in seed 410115 was **new:** [a lifetime that was counted late took later adds](../bugs/late-lifetime-takes-later-adds.md). `replies` and `halves` found the same known issues as at `6f02adf`.

These runs were of the same commit. The first repeats the seed that had shown most at `6f02adf`. The others used the recorder as it was first written.

| Run | Seed | Checked | Avoidable or wrong | What was wrong |
|---|--:|---|--:|---|
| `undead` | 340101 | 52,549 writes, 54,522 reads | **32** | See below. It broke D6, D8, D20 and D29 |
| `churn` | 410153 | 37,156 writes, 39,092 reads | **1** | `HINCRBY` answered with the previous owners' quantity |
| `links` | 410154 | 27,343 writes, 30,403 reads | **6** | Reads said `degraded` 2.1 to 3.2 s after a heal, at which three clocks were put right. No answer was wrong. One at `6f02adf` was alike. The cause is not known, and the simulator did not show it |
| `features` | 410150 | 13,841 requests, 74 logins, 16 scans | 0 | |
| `features` | 410151 | 14,326 requests, 101 logins, 3 scans | **1** | A read showed a deadline outside the bounds of its `SET`, which had taken a second beside a paused node. [The lifetime had got no time](../bugs/third-clock-is-late.md), and one cause of that has since been fixed |
| `features` | 410152 | 18,371 requests, 120 logins, 16 scans | 0 | |

| The 32 of seed 340101 | How many | |
|---|--:|---|
| [An edit shows before the request that it built on](../bugs/edit-shows-before-its-cause.md) | 19 | One cart. No read was degraded, which was thought to be needed: the edit had the updated context of a degraded write |
| [A retry counts twice just after a replaced node is back](../bugs/retry-twice-beside-a-replaced-node.md) | 5 | Four writes. One read was `strict`, and one was degraded and spanned the heal. The rest came 0.7 s after it |
| A full cart refused a retry whose first attempt was out of reach | 6 | Three were of one write, 0.4 to 0.5 s after the heal |
| [A process that takes a name at a new address holds writes](../bugs/writes-refused-with-w-in-reach.md) | 2 | For 2.3 and 2.4 s |

Seven stories were then added, for seven rows of the list that had no check, and for a revert with the witness. These are all their runs, and those that repeat a seed after its fix.
"Fixed" is `a316d8b` with the fixes to late lifetimes, to `HINCRBY` and to [hung disks](../bugs/reads-wait-for-a-hung-disk.md).

| Run | Commit | Seed | Checked | Wrong | What was wrong |
|---|---|--:|---|--:|---|
| `story-witnesses` | `a316d8b` | 410207 | 120 keys | **15** | One of two puts was lost 9 times, and one of two adds of one item 6 times. That is [a known issue](../bugs/revert-loses-a-write.md) |
| `story-hung-reads` | `a316d8b` | 410201 | 960 carts | **44** | **New:** no answer in 10 s |
| `story-hung-reads` | Fixed | 410201 | 960 carts, twice | **9, 13** | The same. The second run looked up the owners: each read had waited for another node's disk, which is still open |
| `story-mending` | `a316d8b` | 410202 | 479 reads | 0 | |
| `story-mending` | `fc66c4a` | 410302 | | No verdict | The owner was mended with no read. Such a turn is now not counted, where it ended the run |
| `story-mending` | Fixed | 410402 | 313 reads | 0 | |
| `story-founders` | `a316d8b`, `fc66c4a` | 410203, 410303 | 240 carts each | 0 | |
| `story-settled` | `a316d8b`, `fc66c4a` | 410204, 410304 | 1,798 and 1,690 copies | 0 | |
| `story-machines` | `a316d8b` | 410205 | | No verdict | The story waited on the wrong metric, and was mended |
| `story-machines` | Fixed, `fc66c4a` | 410205, 410305 | 900 adds each | 0 | |
| `story-doors` | `a316d8b`, `fc66c4a` | 410206, 410306 | 30 requests and 3 files each | 0 | |
| `features` | Fixed | 410115 | 12,379 requests, 69 logins, 12 scans | 0 | |
| `moves` | Fixed | 410102 | 33,133 writes, 36,857 reads | **11** | 10 adds were answered with nil while all their owners were new, which is the fix's cost. A write through a node that had just joined took 3 s |
| `churn` | Fixed | 410153 | 38,566 writes, 40,505 reads | **3** | Nil, in the same way |

`mending`, `founders`, `settled`, `machines` and `doors` have not been seen to find a wrong answer.

## `f8152a8`, after the last fix

`testing/recorder/all 420100 --jobs 21` took 263 s with the dev build, on 32 cores that were also compiling, with a load average of 15 to 122. **Failed: 19 avoidable findings in 6 of 15 modes**, where `a316d8b` had 27 in 4,
among 358,000 writes and 393,000 reads, **and five stories.** **`witnesses` lost 30 saved adds**, which is a known issue. No other run lost a saved write.
Each sabotage broke the promise that it attacks, and every forgery was caught. The judgements had not changed, but seven stories are new since `a316d8b`'s tables, and the seeds differ.

| Mode | Seed | Faults | Writes | Reads | Broken, by the documents | Broken, by the requirements | Avoidable findings |
|---|--:|--:|--:|--:|---|---|--:|
| `undead` | 420100 | 7 | 41,246 | 44,093 | D6 | B3 B5 B7 B21 | 1 |
| `churn` | 420101 | 9 | 35,419 | 37,857 | none | B3 B5 B7 B21 | 0 |
| `moves` | 420102 | 10 | 34,632 | 37,503 | none | B3 B5 B7 B21 | 0 |
| `disks` | 420103 | 10 | 23,862 | 26,867 | none | B3 B5 B7 B13 B21 | 0 |
| `retries` | 420104 | 10 | 22,005 | 23,747 | none | B3 B21 | 0 |
| `all` | 420105 | 9 | 23,566 | 26,684 | none | B3 B5 B7 B21 | 10 |
| `slow` | 420106 | 7 | 17,233 | 19,760 | none | B3 | 0 |
| `overload` | 420107 | 9 | 14,401 | 17,008 | none | B3 | 0 |
| `links` | 420108 | 11 | 18,377 | 21,379 | none | B3 B5 B7 B13 B21 | 0 |
| `leases` | 420109 | 10 | 17,477 | 19,819 | none | B3 B5 B7 B13 B21 | 0 |
| `crashes` | 420110 | 13 | 13,345 | 15,766 | none | B3 | 3 |
| `unreadable` | 420111 | 10 | 16,210 | 18,455 | none | B3 B5 B7 B13 B21 | 1 |
| `calm` | 420112 | 0 | 34,271 | 35,818 | none | B3 | 0 |
| `all,hot` | 420147 | 11 | 23,461 | 22,105 | none | B3 B4 B5 B7 B13 B21 | 3 |
| `links,long` | 420148 | 5 | 22,148 | 26,103 | none | B3 B4 B5 B7 B13 B21 | 1 |
| `sabotage-disks` | 420149 | 2 | 47,811 | 49,174 | D2 D8 D12 D17 D18 D19 D20 D21 D24 D27 D30 | B2 B3 B5 B6 B7 B13 B14 B18 B21 B22 | 10,143 |
| `sabotage-fsync` | 420150 | 8 | 15,147 | 16,031 | D1 D2 D12 D16 D17 D18 D19 D20 D21 D24 D30 | B1 B2 B3 B5 B6 B7 B13 B14 B18 B21 | 3,743 |
| `sabotage-quorums` | 420151 | 18 | 33,878 | 35,507 | D12 D15 D16 D17 D19 D20 D24 D29 D30 | B3 B5 B6 B7 B21 | 2,161 |

| Cause, by the histories | How many | At `a316d8b` | Where |
|---|--:|--:|---|
| [`HINCRBY` answers nil while all owners are new](../bugs/previous-owners-give-a-quantity.md) | 10 | 1, a wrong number | `all`, within 2 s of an order for three mirrors to leave |
| [A degraded read counts a retry twice](../bugs/settled-twin-travels-alone.md#seen-again-at-f8152a8) | 5 | 0 | `unreadable`, `all,hot` and `links,long`, in or just after cuts. **Four do not fit the known cause**, and none is traced |
| **Newly listed:** [reads are degraded after an owner's clock has jumped](../bugs/degraded-after-a-clock-jump.md) | 3 | 0 | `crashes`. No answer was wrong. Two earlier runs had shown it |
| [A process that takes a name at a new address holds writes](../bugs/writes-refused-with-w-in-reach.md) | 1 | 1 | `undead`, for 2.4 s. It breaks D6 |
| An edit shows before its request, a refusal on a slow link, and one by a full cart | 0 | 25 | All three are still possible |

| Run | Seed | Checked | Wrong | What was wrong |
|---|--:|---|--:|---|
| `features` | 420113 | 15604 requests on 507 keys (10883 of them clean), 77 logins and 14 whole scans | 0 |  |
| `features` | 420114 | 13408 requests on 467 keys (7849 of them clean), 59 logins and 11 whole scans | 0 |  |
| `features` | 420115 | 15880 requests on 522 keys (11922 of them clean), 114 logins and 8 whole scans | 0 |  |
| `features` | 420116 | 9959 requests on 359 keys (6197 of them clean), 81 logins and 10 whole scans | 0 |  |
| `features-machine` | 420117 | 13960 requests on 479 keys (9575 of them clean), 66 logins and 5 whole scans | 0 |  |
| `story-abandoned` | 420118 | 3,604 abandoned removals | 0 |  |
| `story-renewals` | 420119 | 429 saved renewals, 160 carts left to expire | 0 |  |
| `story-emptied` | 420120 | 20 carts used again | 0 |  |
| `story-blips` | 420121 | 6,042 requests in a blip | 0 |  |
| `story-copies` | 420122 | 4 exports that succeeded, 2 backups that succeeded, 1,095 keys in exports, 995 keys in backups | 0 |  |
| `story-refusals` | 420123 | 100 reused keys, 299 bad contexts, 100 writes through a node that is cut off | 16 | a node that was cut off did not refuse within 2 s (16) |
| `story-merges` | 420124 | 300 logins | 0 |  |
| `story-order` | 420125 | 4,400 sequences | 0 |  |
| `story-degraded` | 420126 | 2,268 uses of a degraded write, 1,732 uses of another write | 0 |  |
| `story-stale-disks` | 420127 | 4,800 reads | 0 |  |
| `story-races` | 420128 | 2,040 adds with racing attempts | 0 |  |
| `story-lowerings` | 420129 | 3,260 saved lowerings | 0 |  |
| `story-replies` | 420130 | 13,595 replies, 200 adds to another client's text | 39 | an add to text was not refused (21); an add to a string was not refused (18) |
| `story-halves` | 420131 | 7,253 reads of a request with two changes | 35 | an edit was seen before the request that it built on (35) |
| `story-hot` | 420132 | 50,234 saved adds to one cart | 0 |  |
| `story-stranger` | 420133 | 409 strict reads with every owner up | 0 |  |
| `story-sizes` | 420134 | 441 values | 0 |  |
| `story-erasure` | 420135 | 400 deleted carts | 0 |  |
| `story-tokens` | 420136 | 78 requests with or without a token | 0 |  |
| `story-reverts` | 420137 | 329 adds that a reverted node saved, 178 reads through it that claimed to be right, 31 adds that a reverted node did not save | 0 |  |
| `story-rotation` | 420138 | 54 uses of an old context, 3,880 carts written during a rotation | 0 |  |
| `story-checkouts` | 420139 | 1,301 checkouts with an old context | 0 |  |
| `story-witnesses` | 420140 | 120 keys changed before and after a revert | 30 | a revert with the witness lost one of adds of one item (30) |
| `story-hung-reads` | 420141 | 960 carts used through a node whose disk hung | 12 | a request was not served while a disk hung (12) |
| `story-mending` | 420142 | 435 reads that found an owner behind | 0 |  |
| `story-founders` | 420143 | 240 carts used through wiped nodes | 0 |  |
| `story-settled` | 420144 | 1,670 copies on a node that was called settled, 1 waits with a node dead, 1 nodes that their peers reject | 0 |  |
| `story-machines` | 420145 | 900 adds saved in one data center | 0 |  |
| `story-doors` | 420146 | 30 requests from a web page, 3 files that are open to others | 0 |  |

- `witnesses` lost one of two adds of one item on all 30 such keys, and nothing on the other 90. [No bounded row can always avoid that](../bugs/revert-loses-a-write.md#why-no-fix-is-complete).
  It had lost only 6 at `a316d8b`, so each build was then given the other's seed. `a316d8b` with 420140 lost 30 adds and 30 puts. `f8152a8` with 410207 lost 30 adds and no put.
- `refusals` breaks D7: 16 refusals took 3.0 s. **That had been thought fixed.** [One cause is now known](../bugs/late-refusal.md#what-is-left), and has a test.
- `replies`, `halves` and `hung-reads` found their known issues: [an add to text in a cut](../bugs/add-to-text-in-a-cut.md), [an edit that shows before its request](../bugs/edit-shows-before-its-cause.md),
  and [reads that wait for a hung disk](../bugs/reads-wait-for-a-hung-disk.md). Those go by the stories' names for them, and by the first few histories.

These fourteen then ran side by side, on the same commit, with the recorder as it was first written. The load average was 64 to 226.

| Run | Seed | Checked | Avoidable or wrong | What was wrong |
|---|--:|---|--:|---|
| `links` | 420211 | 32,268 writes, 34,527 reads | 0 | |
| `retries` | 420212 | 28,978 writes, 29,695 reads | 0 | |
| `disks` | 420213 | 30,777 writes, 31,685 reads | 0 | |
| `slow` | 420214 | 28,925 writes, 31,516 reads | **1** | A read that was not degraded missed a degraded write, 0.08 s after the links had stopped carrying 0.1 Mbit/s. That is [a known issue](../bugs/slow-link-taken-for-a-cut.md), going by the times |
| `features` | 420201 | 18,789 requests, 191 logins, 15 scans | 0 | |
| `features` | 420202 | 15,752 requests, 64 logins, 19 scans | 0 | |
| `features` | 420203 | 17,532 requests, 176 logins, 16 scans | 0 | |
| `features` | 420204 | 15,920 requests, 143 logins, 12 scans | **1** | A `SET` that was saved in a data center that was cut off showed after the other side's later `SET`s and `DEL`. No store can avoid that |
| `features` | 420205 | 16,860 requests, 163 logins, 16 scans | 0 | |
| `features` | 420206 | 17,085 requests, 116 logins, 11 scans | 0 | |
| `features` | 420207 | 16,557 requests, 146 logins, 15 scans | 0 | |
| `features` | 420208 | 18,110 requests, 140 logins, 19 scans | 0 | |
| `features` | 420209 | 17,241 requests, 117 logins, 14 scans | 0 | |
| `features` | 420210 | 19,235 requests, 188 logins, 30 scans | 0 | |

**The test of storms at 300 nodes failed again.** It ran once, on sixteen cores of a machine that did nothing else. No answer was wrong, and packets peaked at 1.7 times steady, where the limit is 2.
But a minute after the heal the bytes were 3.6 times steady, where the limit is 1.25. `a316d8b` was then run in the same way, and failed with 5.6. [The journal](../bugs/collapse-at-300-nodes.md#with-all-four-fixes) has the figures.

## `7c4a4ab`

`testing/recorder/all 510101 --jobs 6` took 689 s with the release build, on 32 shared cores. **Failed: 105 avoidable findings in 3 of 15 modes**, among 360,000 writes and 398,000 reads, **and four stories.**
83 of the 105 were the checker's own error. **`witnesses` lost 30 saved adds**, which is a known issue. No other run lost a saved write. Each sabotage broke the promise that it attacks, and every forgery was caught.

| Mode | Seed | Faults | Writes | Reads | Broken, by the documents | Broken, by the requirements | Avoidable findings |
|---|--:|--:|--:|--:|---|---|--:|
| `undead` | 510101 | 7 | 35,103 | 38,918 | none | B3 B5 B7 B21 | 0 |
| `churn` | 510102 | 8 | 28,614 | 32,146 | none | B3 B5 B7 B21 | 0 |
| `moves` | 510103 | 12 | 31,730 | 36,477 | none | B3 B5 B7 B21 | 0 |
| `disks` | 510104 | 10 | 17,917 | 20,687 | none | B3 B5 B7 B13 B21 | 0 |
| `retries` | 510105 | 11 | 31,203 | 33,770 | none | B3 B21 | 0 |
| `all` | 510106 | 16 | 20,445 | 24,375 | none | B3 B5 B7 B13 B21 | 0 |
| `slow` | 510107 | 12 | 11,989 | 14,322 | none | B3 | 0 |
| `overload` | 510108 | 21 | 14,957 | 17,666 | none | B3 B5 B7 B21 | 0 |
| `links` | 510109 | 17 | 29,850 | 31,743 | none | B3 B5 B7 B21 | 0 |
| `leases` | 510110 | 12 | 20,355 | 22,828 | none | B3 B5 B7 B21 | 1 |
| `crashes` | 510111 | 16 | 16,278 | 17,715 | none | B3 B13 B21 | 0 |
| `unreadable` | 510112 | 9 | 22,359 | 25,231 | none | B3 B4 B5 B7 B13 B21 | 1 |
| `calm` | 510113 | 0 | 38,422 | 40,009 | none | B3 | 0 |
| `all,hot` | 510148 | 10 | 31,907 | 29,776 | none | B3 B5 B7 B21 | 0 |
| `links,long` | 510149 | 4 | 9,264 | 12,528 | none | B3 B5 B7 B21 | 103 |
| `sabotage-disks` | 510150 | 3 | 35,641 | 37,539 | D2 D12 D16 D17 D18 D19 D20 D21 D24 D27 D30 | B2 B3 B5 B6 B7 B13 B14 B18 B21 B22 | 14,078 |
| `sabotage-fsync` | 510151 | 11 | 14,336 | 15,601 | D1 D2 D12 D16 D17 D18 D19 D20 D21 D24 D30 | B1 B2 B3 B5 B6 B7 B13 B14 B18 B21 | 3,864 |
| `sabotage-quorums` | 510152 | 17 | 23,194 | 25,663 | D12 D17 D20 D24 D30 | B3 B4 B5 B6 B7 B13 B21 | 349 |

- 83 in `links,long` came from writes through a node whose UDP was dropped, which it saved over TCP. The checker took such a link for no link, and so that node for their only holder. With that mended, the same record has 20 findings, and every forgery is still caught.
- Those 20, and the one in `leases`, are `HINCRBY`s that were answered with nil after 1.6 s, in a cut and beside slow owners.
- In `unreadable`, [a degraded read counted a retry twice](../bugs/settled-twin-travels-alone.md) as a cut ended.

The five `features` runs, 510114 to 510118, made 69,471 requests with none wrong. Of the 29 stories, 510119 to 510147, 25 found nothing, and these found their known issues:

| Run | Seed | Checked | Wrong | What was wrong |
|---|--:|---|--:|---|
| `story-replies` | 510131 | 14,201 replies, 200 adds to another client's text | 30 | an add to text was not refused (23); an add to a string was not refused (7) |
| `story-halves` | 510132 | 7,154 reads of a request with two changes | 23 | an edit was seen before the request that it built on (23) |
| `story-witnesses` | 510141 | 120 keys changed before and after a revert | 30 | a revert with the witness lost one of adds of one item (30) |
| `story-hung-reads` | 510142 | 960 carts used through a node whose disk hung | 10 | a request was not served while a disk hung (10) |

The recorder as it was first written found nothing avoidable in `links` 510161 (25,531 writes, 27,786 reads), `disks` 510162 (32,154 writes, 33,909 reads), `retries` 510163 (29,887 writes, 30,683 reads) and `crashes` 510164 (27,164 writes, 29,011 reads).

[`sequences`](../../testing/recorder/README.md#long-histories-with-one-right-answer) is new, and these are all its runs that gave a verdict. It was changed between them: "model" is an error of its own, since mended. The causes go by the histories, and A mostly by a removal of 0.7 s shortly before the wrong answer.

| Seed | Faults and settings | Answers | Wrong | Cause |
|--:|---|--:|--:|---|
| 510201 | No fault | 26,153 | 2 | 1 A, 1 model |
| 510202 | No fault | 57,594 | 5 | 5 A |
| 510203 | All faults of the first draft | 51,214 | 2 | 2 A |
| 510204 | No fault | 39,473 | 2 | 2 A |
| 510205 | Splits | 26,853 | 17 | 2 C, 15 model or A |
| 510206 | Splits | 35,713 | 2 | 1 A, 1 model |
| 510207 | Joins, wipes, rollbacks, kills, pauses | 60,212 | 6 | 6 A |
| 510208 | All faults, `--reads local` | 42,930 | 7 | 6 A, 1 not traced: a line outlived a deadline from the small side |
| 510209 | No fault | 30,690 | 3 | 2 A, 1 model |
| 510210 | Kills, cuts, clocks, wipes | 58,534 | 5 | 2 A, 1 B, 2 model |
| 510211 | All faults, six owners | 39,279 | 1 | 1 A |
| 510212 | All faults, caches of 1 MiB | 47,643 | 5 | 3 A, 1 A or B, 1 D |
| 510213 | Splits, clocks, rollbacks, wipes; `--without edit` | 74,548 | 1 | 1 D |
| 510214 | All faults | 37,547 | 4 | 4 A |
| 510215 | No fault, R = W = 1 | 12,292 | 6 | Sabotage, caught |
| 510216 | All faults, `--without edit` | 69,174 | 1 | 1 B |
| 510217 | All faults, through `all` | 39,276 | 2 | 2 A |

- **A is new, and takes no fault.** A removal with a context that is the first request after a deadline takes 0.7 s, and brings back for good the expired lines that it had not seen. That befell 36 of 36 carts, and none of 36 that had been read first.
- **B is a new way for a line to outlive its cart.** It was set with a context that showed the deadline while one owner was cut off, and a second was wiped or cut off before the first read. A cut and a wipe did that to 24 of 60 carts, and the cut alone to none.
- **C is another.** On the small side of a cut, a removal with an older context drops the deadline of a line that came since: 30 of 30 carts, and none without the cut. `sequences` no longer judges that.
- D is a node with a wrong clock that counted an expired line, 0.2 s after the deadline. [The client guide](../../docs/concepts.md#expiry) allows that, and `sequences` now does too.

## `4ffb6ec3`

`testing/recorder/all 520101 --jobs 12` took 399 s with the dev build, on 32 cores that also ran the project's tests. The load average was 7 at the start, and then 26 to 120.
**Failed: 45 avoidable findings in 5 of 15 modes**, among 298,000 writes and 333,000 reads, **three stories, and `sequences`.** `undead` broke D6.
**`witnesses` lost 30 saved adds**, which is a known issue. No other run lost a saved write, sabotage apart. Each sabotage broke the promise that it attacks, and every forgery was caught.

| Mode | Seed | Faults | Writes | Reads | Broken, by the documents | Broken, by the requirements | Avoidable findings |
|---|--:|--:|--:|--:|---|---|--:|
| `undead` | 520101 | 4 | 32,636 | 35,992 | D6 | B3 B5 B7 B21 | 1 |
| `churn` | 520102 | 9 | 22,920 | 26,303 | none | B3 B5 B7 B21 | 0 |
| `moves` | 520103 | 10 | 28,578 | 31,840 | none | B3 B13 B21 | 0 |
| `disks` | 520104 | 12 | 18,117 | 20,833 | none | B3 B5 B7 B21 | 0 |
| `retries` | 520105 | 10 | 20,553 | 23,656 | none | B3 B5 B7 B13 B21 | 1 |
| `all` | 520106 | 7 | 24,601 | 27,642 | none | B3 B5 B7 B21 | 0 |
| `slow` | 520107 | 11 | 14,493 | 16,731 | none | B3 | 0 |
| `overload` | 520108 | 12 | 5,690 | 7,457 | none | B3 | 0 |
| `links` | 520109 | 19 | 13,103 | 15,910 | none | B3 B4 B5 B7 B13 B21 | 0 |
| `leases` | 520110 | 7 | 12,778 | 15,209 | none | B3 B5 B7 B13 B21 | 1 |
| `crashes` | 520111 | 17 | 7,676 | 8,899 | none | B3 B21 | 0 |
| `unreadable` | 520112 | 8 | 14,117 | 16,002 | none | B3 B21 | 0 |
| `calm` | 520113 | 0 | 41,699 | 43,166 | none | B3 | 0 |
| `all,hot` | 520148 | 11 | 27,954 | 26,096 | none | B3 B5 B7 B21 | 3 |
| `links,long` | 520149 | 1 | 13,062 | 16,821 | none | B3 B4 B5 B7 B13 B21 | 39 |
| `sabotage-disks` | 520150 | 3 | 28,061 | 29,962 | D2 D12 D17 D18 D19 D20 D21 D24 D27 D30 | B2 B3 B5 B6 B7 B13 B14 B18 B21 B22 | 9,216 |
| `sabotage-fsync` | 520151 | 9 | 10,935 | 11,777 | D1 D2 D12 D16 D17 D18 D19 D20 D21 D24 D29 D30 | B1 B2 B3 B5 B6 B7 B14 B18 B21 | 2,825 |
| `sabotage-quorums` | 520152 | 13 | 17,745 | 20,390 | D12 D20 D24 D30 | B3 B4 B5 B7 B13 B21 | 133 |

- **34 in `links,long` are new.** Random pairs were cut for 66 s. One owner reached only a fallback, and saved writes with it. Another node reached that fallback and a second owner, and missed those writes for up to 9.4 s.
  31 are in reads that said `degraded`, and three are lines that one `DEL` left for good. The known issue is narrower: here a holder is an owner, though it reaches no other.
- **Four more there are not traced.** Three reads that were not degraded, one of them `strict`, missed a write that had been answered about 0.1 s before. Its coordinator reached one owner, and the reader all three.
  So that known issue does not fit. [A bug that was thought fixed](../bugs/answered-before-its-mark.md) showed in the same way.
- Five `HINCRBY`s were answered with nil after 1.6 s: three in `all,hot`, with one owner starved and another down, and one each in `leases` and `links,long`, in cuts of random pairs. [The commands' page](../../docs/redis.md) allows that, but **no known issue lists it**.
- The one in `retries` got nil as three mirrors joined and left, which is [a known issue](../../docs/known-issues.md#hincrby-can-answer-nil-with-owners-in-reach), going by the times.
- In `undead`, a write took 2.36 s through a process that was taking a name at a new address. That is [a known issue](../../docs/known-issues.md#refusals-and-delays).

The five `features` runs, 520114 to 520118, made 82,324 requests with none wrong. Of the 29 stories, 520119 to 520147, 26 found nothing, `refusals` and `hung-reads` among them. These failed:

| Run | Seed | Checked | Wrong | What was wrong |
|---|--:|---|--:|---|
| `story-replies` | 520131 | 16,094 replies, 200 adds to another client's text | 32 | an add to text was not refused (19); an add to a string was not refused (13) |
| `story-halves` | 520132 | 7,160 reads of a request with two changes | 25 | an edit was seen before the request that it built on (25) |
| `story-witnesses` | 520141 | 120 keys changed before and after a revert | 30 | a revert with the witness lost one of adds of one item (30) |
| `sequences` | 520153 | 29,871 answers, 1,582 expiries, 242 histories that ended in doubt, 1,618 histories, 1,523 late retries | 2 | HGETALL gave a wrong reply (1); a read showed wrong lines (1) |

- The three stories found their known issues, going by the first ten histories of each kind. But three of those twenty in `replies` began outside a cut: two as a data center's pause gave way to slow links, and one 0.6 s after a heal.
- In `sequences`, a line outlived its cart's deadline twice. Each came from a keyed add on the small side of a split, made after the deadline was set and followed by a keyed removal of another line.
  One may be the listed removal of a context's last line. **The other is not traced**: its removal's context showed the deadline and all three lines.

The misses and the nils have since been listed among the known issues, with tests. One fix came after this check: [a deadline in `fc66c4a`'s format](../bugs/old-context-revives-a-deadline.md#independent-attack) no longer dates an emptying in the future.
No run here has such a deadline. And [a change to the timing of resends](../bugs/queued-replies-delay-a-resend.md), which this commit had, has been undone.

## `08cd7b60`

The read, write and repair paths are new. That touches saved writes, refusals and the 2 s bound, fresh reads, contexts, deletes, retries, catching up, agreement, expiry, merges and turns.
The recorder as it was first written ran the dev build, up to six at once on 20 cores of a very busy machine. **Failed: 58 avoidable findings in 4 of 17 runs, 171 late writes, `sequences`, and turns.**
The 17 lost none of 116,576 saved attempts, and had no avoidable wrong answer in 154,432 reads. Every forgery was caught, but `slow`, `overload` and the sabotage had no history fit to forge.
[The last check](../promise-check-with-the-channel.md#again-at-e961b073) had 18 stale reads and 4 refused retries. Neither recurred, in far fewer requests.

| Mode | Seed | Load average | Saved attempts | Answered reads | Broken, by the documents | Avoidable findings |
|---|--:|---|--:|--:|---|--:|
| `links,long` | 731301 | 104 to 261 | 7,439 | 7,754 | none | 6 |
| `undead` | 731302 | 104 to 170 | 5,171 | 7,721 | none | 0 |
| `all` | 731303 | 104 to 216 | 6,260 | 9,080 | D6 | 3 |
| `disks` | 731304 | 104 to 179 | 7,677 | 10,559 | none | 0 |
| `crashes` | 731305 | 104 to 177 | 3,745 | 5,663 | D6 | 39 |
| `churn` | 731306 | 104 to 257 | 9,438 | 13,381 | D6 | 0 |
| `retries` | 731307 | 216 to 284 | 4,041 | 4,736 | D6 | 0 |
| `links` | 731308 | 216 to 284 | 4,595 | 6,602 | D6 | 0 |
| `leases` | 731309 | 261 to 300 | 3,550 | 5,239 | D6 | 10 |
| `slow` | 731310 | 273 to 300 | 2,276 | 3,493 | none | 0 |
| `moves` | 731311 | 284 to 290 | 4,264 | 6,580 | D6 | 0 |
| `overload` | 731312 | 283 to 300 | 1,495 | 2,683 | D6 | 0 |
| `all,hot` | 731313 | 231 to 298 | 3,454 | 4,483 | none | 0 |
| `calm` | 731314 | 224 to 300 | 13,860 | 17,835 | none | 0 |
| `sabotage-fsync` | 731315 | 177 to 275 | 4,545 | 4,816 | D1 D2 D17 D18 D19 D20 D21 D24 D30 | 1,748 |
| `hot,links` | 731316 | 68 to 108 | 8,349 | 10,061 | none | 0 |
| `all,local` | 731317 | 71 to 109 | 10,494 | 13,776 | D6 | 0 |
| `churn,few-partitions` | 731318 | 68 to 109 | 20,468 | 24,786 | none | 0 |

All 58 are reads that were refused or degraded with nothing wrong: 39 some 3 s after clocks were put right, 13 from 6 to 8 s after restarts, and 6 that took 10 s after a cut of 66 s.
The late writes took up to 8.4 s, in `moves`. They resemble known issues, but were not traced, and the load may explain some.

| Run | Seed | Checked | Result |
|---|--:|---|---|
| `features` | 731320 | 10,332 requests | None wrong |
| `story-degraded` | 731322 | 2,223 uses of a degraded write | None wrong |
| `sequences` | 731321 | | **Not settled 120 s after a wipe**, at a load of up to 300. Not traced |
| The same again, printing each status to find why | 731321 | 39,566 answers | It settled. **Two carts lacked 3 and 9 merged units**, each after a guest's line was removed with a context from before the merge, and the guest was written again |
| `sequences` | 731323 | 20,361 answers | **A cart lacked 3 merged units**, after the guest's line was removed with a context from before the merge. That fits [a known issue](../edits-after-a-merge.md) |

**Turns.** Twelve groups each sent one command at once through all three eastern nodes, on a new key: a checkout, `DEL`, `SET NX`, `HSETNX`, `GETDEL`, or `HINCRBY` up or down.
Beside 1,000 other operations a second, the other data centers were killed, paused and cut off, and then the east was cut off. That ran on two cores, and then on twelve. Of 4,740 and 4,726 races, 78 and 129 got replies that Redis cannot give.

- 86 were edits. Each race took 0.21 s or more, and a hold lapses after 0.15 s. Eleven came with no fault. `cartwheel_turns_lost_total` stayed 0.
- 121 were adds, answered 4, 4, 4 or the like for 2, 3, 4. With the east cut off that was 103 of 210 races, some in 20 ms. One group alone got 200 of 200 right, from 12 s into a cut.
- In the second run, races at the last heal took up to 17 s.

Not run: the other two sabotages, `unreadable`, and the other stories.

## `44caabeb`

Pairs, stamps, receipts, turns, walks and full disks are new. The dev build ran four checks at once on eight cores, which other work shared.
**Failed: 55 avoidable findings in 6 of 11 records, 19 late writes, and one story.** No run lost a saved write. The 11 have 119,385 saved attempts and 152,988 answered reads, and every forgery was caught.
† marks this repository's recorder, which also counts nils and late writes as avoidable. The others are the recorder as it was first written.

| Mode | Seed | Load average | Saved attempts | Answered reads | Broken, by the documents | Late writes | Avoidable findings |
|---|--:|---|--:|--:|---|--:|--:|
| `links,long` | 842001 | 47 to 63 | 9,433 | 12,938 | D6 | 3 | 5 |
| `all` | 842003 | 47 to 63 | 12,515 | 16,849 | D6 | 3 | 0 |
| `disks` | 842005 | 69 to 65 | 11,685 | 14,619 | D6 | 9 | 31 |
| `slow` † | 842008 | 63 to 70 | 6,486 | 9,209 | none | 0 | 11 |
| `retries` | 842009 | 63 to 70 | 13,401 | 16,830 | none | 0 | 0 |
| `crashes` | 842011 | 63 to 70 | 4,977 | 5,520 | none | 0 | 0 |
| `churn` | 842013 | 70 to 156 | 14,366 | 18,393 | none | 0 | 0 |
| `links` † | 842014 | 70 to 138 | 7,334 | 10,144 | none | 0 | 5 |
| `undead` | 842016 | 82 to 204 | 20,037 | 24,174 | D6 D8 | 2 | 1 |
| `leases` | 842018 | 138 to 205 | 11,325 | 14,862 | none | 0 | 0 |
| `all,hot` † | 842019 | 156 to 203 | 7,826 | 9,450 | D6 | 2 | 2 |

- In `links,long`, five findings are reads that missed degraded writes 1.1 s after a heal, as links began to flap. The checker allows 1 s if an owner has the write, and the guarantee 2 s.
- The 31 in `disks` missed degraded writes through a node whose UDP was dropped. The first checker takes that node for their only holder. The mended one finds none of them in the same record.
- Sixteen `HINCRBY`s got nil, in `slow` and `links`. These and the late writes, of up to 3 s, resemble known issues, but were not traced.
- In `undead` a full cart refused a retry whose first attempt was saved on the other side of a cut.

| Run | Seed | Load average | Checked | Wrong |
|---|--:|---|---|--:|
| `outages-pairs` | 842002 | 47 to 68 | 4,692 degraded or failed reads, 8,094 judged reads, 10,086 saved attempts, 1,430 unanswered writes | 0 |
| `sequences` | 842004 | 47 to 69 | 17,005 answers, 421 histories that ended in doubt, 1,343 histories, 735 late retries, 882 expiries | 0 |
| `types` | 842006 | 68 to 63 | 21895 requests on 195 keys (20663 of them succeeded), under 10 faults | 0 |
| `outages-turns` | 842007 | 63 to 63 | 521 judged checkouts, 5,072 judged races | 0 |
| `features` | 842010 | 65 to 70 | 12949 requests on 411 keys (7709 of them clean), 212 logins and 8 whole scans | 0 |
| `outages-full` | 842012 | 70 to 110 | 1,937 degraded or failed reads, 13,109 judged reads, 14,002 saved attempts, 276 unanswered writes | 0 |
| `story-races` | 842015 | 70 to 82 | 889 adds with racing attempts | 1 |
| `story-renewals` | 842017 | 110 to 200 | 160 carts left to expire, 451 saved renewals | 0 |

In `races`, a degraded read [counted a retry twice](../uncompared-copies.md). Its attempts were on two sides of a split, and the read spanned a heal of 0.2 s. The cart ended right.
`outages` is new. It puts restarts, lost disks and joins on top of an outage, fills disks, and races commands.

**Before the last fixes**, 34 runs at `eaf52d9b` (seeds from 841001, load 21 to 138) lost nothing, sabotage apart, which was caught. Eight others failed. The causes go by sampled histories.

| Run | Seed | Finding | Cause |
|---|--:|---|---|
| `sequences` | 841003 | A merged line gained a unit | [New, and reproduced with no fault](../edits-after-a-merge.md), also at `2250c305` |
| | | `PEXPIRE` answered 0 for a cart that was 0.8 s old when its side was cut off | Not traced |
| `features` | 841007 | Two merges in a split kept a removed line | Fits a known issue |
| `all` | 841010 | Four reads showed an edit before the request that it built on | Known: its context was from a degraded read |
| `leases` | 841016 | Two reads were degraded 2 s after a heal and a step of the clock | Fits a known issue |
| `story-replies` | 841018 | 81 adds to text or strings were not refused | Known. But with an owner in reach, one to a string gets a number and not nil: 87 of 87, also at `2250c305` |
| `links,long` † | 841030 | Twelve nils | Not traced |
| `all,hot` † | 841032 | A full cart refused one retry twice | The first attempt was saved on the other side of a cut |
| `slow` † | 841036 | 40 reads, one of them `strict`, missed degraded writes. Four nils and a late write | The 40 fit a known issue: links of 0.1 Mbit/s were full |

Not run at `44caabeb`: `moves`, `overload`, `calm`, `unreadable`, the sabotages, and the other stories. No run was large enough to divide a Merkle tree's leaves.

## `ceaa9b79`

Missed deadlines, uncompared copies, rolling upgrades and changes of data centers are new. In this check and the next three, the dev build ran three checks at once on six cores, which other work shared.
Each is `testing/recorder/all` with the modes in the order of their seeds. **No run of the four lost a saved write**, sabotage apart, and every forgery was caught.

The load average was 103 to 182. **Failed: 5 avoidable findings** among 112,000 writes and 123,000 reads, **and a new bug in expiry.**

| Run | Seed | Findings |
|---|--:|---|
| `outages-datacenters`, `story-races`, `features`, `retries`, `outages-pairs`, `all,hot`, `story-renewals`, `story-merges`, `story-emptied`, `sequences` | The rest of 951001 to 951015 | None |
| `upgrade` | 951002 | A write took 2.3 s |
| `sequences` | 951003 | **`DEL` found lines in a cart that had expired**, once in 25,092 answers |
| `links` | 951006 | An `HINCRBY` got nil |
| `story-replies` | 951013 | No verdict: its clients began before their lock was made, which is mended. 37 adds to text or strings were not refused |
| `churn` | 951014 | Three writes took up to 2.6 s, as three nodes joined and one was killed |

**The new bug.** A first deadline that is given while an owner is away [is never sure](../missed-deadlines.md#the-rules), so it drops once the lines that it saw are gone. The rule does not ask whether the cart was ever empty, or whether the deadline has passed.
On three nodes with one killed, we sent `HINCRBY k pen 1`, and 4 s later `EXPIRE k 100`, `HINCRBY k cup 1` and `HDEL k pen`. `TTL` then answered -1, where `2250c305` answers 99.
When the pen was removed after the deadline, with an older context, the expired cup came back in 8 carts of 8, and in none at `2250c305`. A read in between prevented that.
We first suspected the racing retries in that history, but they made no difference. The same rule cured a lost add, so it was [fixed only later](../bugs/deadline-lost-with-a-node-down.md).

## `bec82156`

The load average was 29 to 69. **Failed: 59 avoidable findings** among 159,000 writes and 178,000 reads. A further fix came after 13 of 24 runs had begun, and the rest were not started.

| Run | Seed | Findings |
|---|--:|---|
| `upgrade`, `outages-datacenters`, `sequences`, `features`, `outages-pairs`, `story-races`, `undead`, `story-renewals` | The rest of 952001 to 952013 | None |
| `links,long` | 952006 | In three carts, a request seemed to show in part 20 times, and a retried add after its removal 17 times. Four nils, and two late writes |
| `retries`, `disks`, `crashes` | 952007, 952009, 952012 | One write each took up to 2.4 s |
| `all,hot` | 952011 | 13 writes were late, as two cuts began |

We traced one read of each of the three carts. It showed no value of the request, which had been saved beyond the split. An edit that built on it had crossed over and removed a line, and the recorder took that for a part of the request.
That is [an edit before its cause](../bugs/edit-shows-before-its-cause.md). Here and below, the late writes and the nils resemble known issues, but were not traced.

## `ec254605`

This has the last fix to the protocol. The load average was 237 to 342. **Failed: 28 avoidable findings** among 75,000 writes and 89,000 reads, **and three other runs.**

| Run | Seed | Checked | Findings |
|---|--:|---|---|
| `upgrade` | 953001 | 49,384 writes, 58,204 reads | Six writes took up to 2.5 s. One cart had 14 findings like those of `links,long` above, and the one that we traced had that cause |
| `sequences` | 953002 | 20,685 answers, 985 expiries | None |
| `features` | 953003 | 11,270 requests, 186 logins | None |
| `story-renewals` | 953004 | 650 renewals, 149 carts left to expire | None |
| `story-emptied` | 953005 | 20 carts | None |
| `outages-datacenters` | 953006 | 16,137 saved attempts, 16,932 reads | None |
| `outages-pairs` | 953007 | 11,032 saved attempts, 7,416 reads | None |
| `sequences` | 953008 | 22,187 answers, 1,088 expiries | **An expired line came back.** Its history is that of the new bug |
| `types` | 953009 | 29,874 requests | None |
| `links,long` | 953010 | 10,127 writes, 13,052 reads | None |
| `story-merges` | 953011 | 300 logins | None |
| `story-races` | 953012 | 960 adds with racing attempts | None |
| `crashes` | 953013 | 15,796 writes, 18,071 reads | Eight nils, during a kill, a pause and a step of three clocks, or just after |
| `features-machine` | 953014 | 14,004 requests, 310 logins | Two merges kept a removed line. In the history that was printed, the removal had [emptied the guest beyond a cut](../emptied-guests.md) |
| `story-replies` | 953015 | 14,569 replies | 97 adds to text or strings were not refused. The 20 that were printed came in a split or at its heal, and 8 of them got a number |
| `outages-turns` | 953016 | 689 checkouts, 6,766 races | None |
| `sabotage-fsync` | 953017 | 6,990 writes | It broke D1, as it must |
| `story-copies` | 953018 | 4 exports, 2 backups | None |

`outages` does not judge delays. In `datacenters`, 2,501 more writes got no answer, which counts those that were sent to dead nodes.

## `28f1cf07`

A disk now counts as full sooner. The load average was 32 to 84. **Failed: six late writes, and two other runs.**

| Run | Seed | Checked | Findings |
|---|--:|---|---|
| `outages-full` | 954001 | 20,223 saved attempts, 20,237 reads | None |
| `all` | 954002 | 16,227 writes, 18,411 reads | Six writes took up to 3.5 s |
| `sabotage-fsync` | 954003 | 7,653 writes | It broke D1, as it must |
| `story-replies` | 954004 | 16,005 replies | 61 adds to text or strings were not refused |
| `outages-turns` | 954005 | 611 checkouts, 6,067 races | None |
| `sequences` | 954006 | 24,009 answers, 1,177 expiries | **A cart lost its deadline**, by the new bug. And an add outlived its cart. It came 0.3 s after a clock in its data center had jumped, which fits [a stated limit](../../docs/concepts.md#expiry) |

Not run at any of these four commits: `slow`, `leases`, `moves`, `overload`, `calm`, `unreadable`, the other two sabotages, and the other stories. No run used the feed, scripts or `WATCH`.

## `913d3424`

This has the last change to the product. A model that wrote none of it ran its own recorders, at a load average of about 100. **Of 182 promises, 87 held, 94 are broken by a known issue, and one was not checked.** The mapping of issues to promises is model-labelled, and errs towards broken. These runs showed 18 of the 94.

| Runs | Checked | Findings |
|---|---|---|
| Plain reads and writes, three | 117,619 requests, 46,067 saved writes | No loss. Six reads missed a write in reach, all behind links of 0.1 Mbit/s. 113 lacked one that may have been out of reach |
| Every feature, eight | 777,452 requests, and 98,434 saved adds in six of them | No loss. 17 taken lines came back after a `take` was retried through another data center. In one run the checker missed a kind of forged loss |
| Faults during moves, four | 24,791 saved writes | No loss |
| An upgrade from `f7b26e7c`, back and forward, with TLS and tokens | 9,929 checks | None |
| The data of earlier builds | 10,852 checks | None |
| The scripts of the bugs that 0.2.0 had, without their controls | 99 cases | [One still fails](../bugs/merge-retry-takes-a-later-line.md). Another failed in its set-up, and passed when repeated |

It found [one new bug](../bugs/retries-drop-the-next-deadline.md). One lead was not traced: in a join, an add that took 0.42 s was told the value of a concurrent `HSET`. That did not recur in 16,000 histories.

## `96efcd49`

One small fix to `datacenter add` came after this. A model that wrote none of the product made 64 short runs, at a load average of about 200. **Of 182 promises, 49 held, 81 are broken by a known issue, 3 were newly broken, and 49 were not checked.** The mapping is model-labelled. These runs showed 15 of the 81.

| Runs | Checked | Findings |
|---|---|---|
| The recorder, in eleven modes | 419,153 requests, 173,135 saved writes | No loss. 28 reads of one cart showed an edit before its cause, once a cut-off holder had been replaced. 18 adds answered nil, two retries got 413, and five degraded writes took 2.3 to 3.0 s |
| Features and types | 146,959 requests | No loss. A retried checkout put one line back |
| Random faults on other shapes of cluster, eight | 37,882 saved writes | None |
| An upgrade from `f7b26e7c`, back and forward | 20,406 requests, 8,440 saved writes | None |
| The data of earlier builds | 10,852 checks | None |
| Clients that close | 3,775 cases | [A new loss](../bugs/closed-expire-takes-a-later-add.md) |

Not traced: one negative `HINCRBY` that was refused with W nodes in reach, one backup that failed during faults, and 32 refused writes as data centers changed in an outage.
