---
topic: Speed and scale
summary: "about 4% more CPU, which at the target's rate is seconds of queue."
---

# What the fixes of level 12 cost

*2027-01-09. Status: current.*

**Decision.** The fixes stay, though a cluster at the target's rate now has no slack.

**Method.** Nine one-core nodes on an otherwise idle machine of 32 cores, with regional links and 603,000 carts. `cartwheel bench --driver pipelined` ran for 120 s, with one data center cut off by nftables from second 21 to 81. `f7b26e7c` and `7f71fbe4` ran alternately, three times each. The figures are the worst 10 s of each run, less the cut-off side's first.

| | `f7b26e7c` | `7f71fbe4` |
|---|---|---|
| Holiday, 11,667 operations a second a node: read p99 | 4.9, 2.0, 1.1 s | 11.4, 17.2, 12.6 s |
| Write p99 | 2.4, 1.3, 0.6 s | 5.2, 9.3, 4.8 s |
| Read p99 before the cut | 0.35, 0.13, 0.52 s | 1.1, 2.1, 3.3 s |
| Kept up with the load | 3 of 3 | 2 of 3 |
| Shop, 2,500 a node: read p99 | 17.7, 7.9, 4.5 s | 3.7, 8.7, 10.2 s |
| Write p99 | 18.4, 8.2, 4.3 s | 3.9, 8.2, 9.3 s |
| Refused | 203, 86, 64 | 116, 95, 116 |

Nothing was wrong or unanswered in any run. Neither build holds the shop's rate through the cut, so those rows compare little.

**Where it goes.** All processes together took 3.7% more CPU time. A profile of three nodes showed no function that had gained over 0.3% of the samples, once inlining is allowed for. At the target's rate the nodes were already almost saturated, so we infer that a few percent become seconds of queue.

## The shop at a rate that it holds, on `b1200766`

The shop workload ran at 1,000 operations a second a node through a cut, on the two builds alternately.

| | `f7b26e7c` | `b1200766` |
|---|---|---|
| Read p99 | 1,106, 1,778, 479 ms | 5,079, 1,745, 922 ms |
| Write p99 | 758, 1,688, 432 ms | 4,456, 1,294, 840 ms |

The median CPU time was 5% higher, which is inside the old build's range.

## After the later fixes, on `b8b8ed3a`

**At the target's rate the cluster fell behind in two runs of three, and one left 470,541 requests unanswered.** `f7b26e7c` did neither. For the shop at 1,000, the builds' ranges overlap.

The method is the first one above, on 32 AMD EPYC cores. Each run was the holiday workload and then the shop's, each on a new cluster. These are all the runs, in order.

| | `f7b26e7c` | `b8b8ed3a` |
|---|---|---|
| Holiday, 11,667 operations a second a node: read p99 | 2,228, 1,999, 12,911 ms | 43,516, 24,904, 9,044 ms |
| Write p99 | 2,130, 1,606, 4,588 ms | 39,846, 16,777, 3,621 ms |
| Read p99 before the cut | 358, 1,425, 301 ms | 3,883, 1,614, 635 ms |
| Kept up with the load | Yes, yes, yes | No, no, yes |
| Unanswered | 0, 0, 0 | 470,541, 0, 0 |
| Shop, 1,000 a node: read p99 | 672, 655, 1,004 ms | 643, 774, 1,335 ms |
| Write p99 | 573, 473, 958 ms | 602, 565, 897 ms |
| Both workloads: CPU time of all processes | 2,228, 2,114, 2,225 s | 2,312, 2,319, 2,312 s |
| Wall time | 353, 351, 353 s | 368, 359, 356 s |
| Time that the cores waited for their host | 1.7, 2.7, 2.0 s | 2.9, 5.0, 2.0 s |

Nothing was wrong or refused in any run. Every shop run kept up, with nothing unanswered. The median CPU time was 3.9% higher, which is above the old build's range.

This is the worst data center's read p99 in each 10 s, in ms. The cut begins in the third window, which here includes the cut-off side, and heals in the ninth.

| Workload | Build | Run | Windows |
|---|---|---|---|
| Holiday | `f7b26e7c` | 1 | 160 358 2032 179 72 168 73 128 2228 1663 487 424 |
| | | 2 | 901 1425 3129 250 119 99 72 108 1999 1786 971 971 |
| | | 3 | 209 301 2327 113 146 159 81 145 12911 11207 4784 623 |
| | `b8b8ed3a` | 1 | 3883 1769 4080 1647 1057 3949 3785 9044 43516 3097 1106 208 |
| | | 2 | 1614 594 3064 3293 4014 4719 3473 6226 24904 21627 20316 13959 |
| | | 3 | 598 635 2408 3146 3211 7864 6980 5636 8389 8323 9044 8651 |
| Shop | `f7b26e7c` | 1 | 201 155 1696 336 381 528 346 317 283 175 194 155 |
| | | 2 | 188 181 1696 655 446 485 344 418 230 176 162 176 |
| | | 3 | 221 189 1712 541 791 676 1004 365 259 188 164 172 |
| | `b8b8ed3a` | 1 | 172 183 1753 328 436 643 344 387 261 176 223 236 |
| | | 2 | 159 187 1737 774 414 375 528 485 227 185 203 201 |
| | | 3 | 213 190 1892 420 434 1335 373 371 309 199 261 205 |

The builds differ most clearly while the cut lasts. From second 30 to 80 of the holiday workload, read p99 was 72 to 250 ms on the old build and 1.1 to 9.0 s on the new.
These runs were not profiled, so we don't know which fix costs that. `7f71fbe4` did not run alternately with `b8b8ed3a`, so they don't show how much the later fixes added.

## With early flags, on `d10ab417`

**The cluster still fell behind after the heal, in three runs of four.** This time `f7b26e7c` did so too, in two of four, and only it left requests unanswered. So the stall is older than level 12.

A cut-off side [no longer saves these edits twice](bugs/edits-saved-twice-in-a-cut.md). The method is the first one above, with the holiday workload alone, on 32 AMD EPYC cores. These are all the runs, in order.

| | `f7b26e7c` | `d10ab417` |
|---|---|---|
| Read p99 | 42,992, 10,551, 41,157, 3,326 ms | 1,548, 33,554, 34,341, 16,712 ms |
| Write p99 | 35,652, 3,670, 33,423, 2,163 ms | 795, 25,690, 26,214, 8,356 ms |
| Read p99 before the cut | 10,748, 1,647, 3,604, 1,171 ms | 518, 1,573, 1,221, 721 ms |
| Read p99 from second 30 to 80 | 15,532, 3,310, 31,064, 319 ms | 1,548, 5,210, 3,244, 1,090 ms |
| Kept up with the load | No, yes, no, yes | Yes, no, no, no |
| Unanswered | 149,784, 0, 190,087, 0 | 0, 0, 0, 0 |
| CPU time of all processes | 1,590, 1,478, 1,632, 1,442 s | 1,456, 1,482, 1,478, 1,400 s |
| Wall time | 193, 178, 196, 177 s | 178, 190, 188, 179 s |
| Time that the cores waited for their host | 1.0, 0.7, 1.1, 1.0 s | 0.4, 1.0, 1.3, 0.6 s |

Nothing was wrong or refused in any run. These are the windows, as above.

| Build | Run | Windows |
|---|---|---|
| `f7b26e7c` | 1 | 7832 10748 10355 9044 15532 13042 8094 2179 42992 39584 32899 23593 |
| | 2 | 1647 905 1860 1499 1270 881 3310 1090 8028 9961 10551 9306 |
| | 3 | 3604 3342 5669 5865 10945 10486 20709 31064 41157 38535 33817 11600 |
| | 4 | 1016 1171 2195 319 140 230 315 309 3326 2540 1040 397 |
| `d10ab417` | 1 | 518 252 3228 1548 142 175 117 251 1065 1106 1253 1106 |
| | 2 | 465 1573 6423 5210 2523 2056 3293 2212 33554 32899 26345 19399 |
| | 3 | 1040 1221 4391 1311 3244 2359 1262 1335 34341 31982 25297 18481 |
| | 4 | 307 721 4227 893 195 89 86 1090 1876 16712 16384 10813 |

These runs do not rank the builds. The old one did far worse than in the last section, and both of its stalls were in runs that were seconds behind before the cut. The new one stalled from better starts, so it may still recover less well.
Each run draws new keys, and so puts the hottest carts on other nodes. We suspect that of the spread, so a further comparison should fix `--seed`.
