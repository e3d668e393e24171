# 300 nodes with a hot cart stop answering

*2027-01-05. Status: open.*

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

Not traced. There is four times the traffic before any fault, so the faults do not begin it. Suspects are a read's second round on a hot cart (`coordinator/read/sharing.rs`), the records that travel with rows, and marks.

## Fix

One attempt was undone. On a hot cart 95% of reads send their whole row in a second round. `f17aa50` to `7ac6316` sent only what each voter lacks, which took 30 nodes from 66 MB/s to 39, where `9648f46` had 35.
A release build of 300 nodes then held through the kills and the cut, but still collapsed in the rejoin. Those commits also changed marks, records and fallbacks' witnesses, and one of the changes
made `slow_disks_everywhere_start_no_storm` fail. We have not traced which.

## Tests

None yet.

## Cost

None yet.
