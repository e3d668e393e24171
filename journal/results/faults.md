# Fault run: every promise held

385045 operations through 14 nodes, N=3. From `scripts/faults --rate 2000 --shoppers 90` on bc8e6d5, on a rented machine with eight cores. The excused writes are those saved at W=1 before a disk was lost. [Five more runs](../fault-runs.md#version-01).

```
anomalies: 0
writes: 183653 saved, 6468 unconfirmed, 14709 excused by lost disks
retried writes: 8091 held to applying once, 6989 allowed to double
reads: 170118 fresh, 10567 degraded, 2344 failed
quantities checked: 4532841, of which 4011807 exactly; final copies: 2376, of 792 keys
```

![Latency and faults over time](faults.svg)

Each row counts the requests sent from its trouble's start until the next one's. Shoppers keep trying dead nodes, ask for up to N confirmations, and abandon some writes on purpose. A refusal is an anomaly only if W nodes were reachable. Times are those of successes.

| At (s) | Trouble | Whom | Writes saved | Degraded | Refused | Unanswered | Write p99 (ms) | Reads | Degraded | Failed | Read p99 (ms) |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.0 | None |  | 4449 | 1 | 0 | 163 | 77 | 4496 | 0 | 1 | 40 |
| 5.0 | FlipBits | east-1: commits-495c150d40d04d34.log | 4553 | 77 | 0 | 146 | 92 | 4400 | 76 | 14 | 33 |
| 10.1 | CutDatacenter | east | 7452 | 1149 | 0 | 217 | 84 | 7330 | 976 | 165 | 48 |
| 19.1 | OldDisk | east-1 | 4447 | 67 | 0 | 169 | 83 | 4546 | 90 | 12 | 32 |
| 24.2 | DeleteFile | east-1: commits-c6c63b56b48fbf42.log | 4598 | 38 | 0 | 147 | 86 | 4575 | 43 | 11 | 35 |
| 29.3 | KillDatacenter | central-1 central-2 central-3 | 7475 | 397 | 0 | 217 | 91 | 7148 | 467 | 88 | 52 |
| 38.4 | Kill | east-1 | 7837 | 189 | 0 | 260 | 77 | 7794 | 247 | 43 | 32 |
| 47.5 | ChurnAndCrash | east-4 joins, east-2 leaves | 14983 | 1517 | 28 | 688 | 91 | 14610 | 1246 | 286 | 41 |
| 68.9 | ChurnInSplit | central-4 joins, central-2 leaves; west-4 joins, west-1 leaves | 18233 | 1738 | 0 | 618 | 82 | 18130 | 1523 | 260 | 48 |
| 90.6 | PauseMost | east-4 east-1 central-3 east-3 central-1 west-4 west-2 | 4745 | 106 | 1 | 260 | 118 | 4606 | 39 | 99 | 68 |
| 99.6 | EmptyDisk | east-1 | 4516 | 47 | 0 | 139 | 81 | 4487 | 74 | 7 | 32 |
| 104.7 | FullDisk | central-1 | 8182 | 139 | 1 | 252 | 73 | 8089 | 175 | 41 | 32 |
| 114.0 | Split | east-3 | 7090 | 90 | 10 | 265 | 85 | 7063 | 121 | 53 | 32 |
| 123.0 | CutPartly | central-1 central-3 central-4 west-2 west-3 west-4 | 7823 | 201 | 0 | 261 | 89 | 7772 | 253 | 51 | 32 |
| 132.0 | Churn | west-5 joins, west-2 leaves | 15742 | 81 | 0 | 521 | 81 | 15638 | 101 | 12 | 32 |
| 149.6 | OldDiskCutOff | east-1 | 6935 | 596 | 0 | 228 | 82 | 6761 | 478 | 179 | 46 |
| 158.7 | KillMost | west-4 east-1 east-4 central-3 west-5 central-4 west-3 | 4697 | 1720 | 4 | 216 | 121 | 4068 | 1173 | 434 | 158 |
| 168.0 | Pause | central-1 | 7131 | 70 | 0 | 296 | 87 | 7143 | 80 | 49 | 32 |
| 177.0 | KillAll | west-4 central-3 west-3 east-1 central-1 east-3 central-4 west-5 east-4 | 3844 | 1210 | 0 | 166 | 86 | 3677 | 1085 | 180 | 259 |
| 186.4 | FailingDisk | central-3 | 7805 | 211 | 0 | 259 | 84 | 7605 | 295 | 51 | 32 |
| 195.4 | TruncateFile | east-1: commits-495c150d40d04d34.log | 4610 | 68 | 0 | 141 | 85 | 4622 | 108 | 17 | 33 |
| 200.6 | Flap | west-3 west-4 west-5 | 7934 | 676 | 0 | 243 | 128 | 7942 | 499 | 38 | 119 |
| 209.8 | CutOneWay | west-5 west-3 central-3 west-4 | 7304 | 1535 | 0 | 204 | 91 | 7054 | 1193 | 218 | 49 |
| 218.8 | Replace | east-1 is removed, east-5 joins | 11268 | 178 | 0 | 348 | 77 | 11129 | 225 | 35 | 32 |
