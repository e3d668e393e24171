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

One cause is found. On a hot cart 95% of reads meet a request that is still on its way, and each sent its whole row to the owners in its second round. With 30 nodes and 10,000 requests a second
to one cart, that made 66 MB/s between nodes, where `9648f46` had 35.

The rest is not traced. Once the owners are behind, reads are hedged, and their replies grow from under 3 KB to over 20 KB. Those replies were nine tenths of the traffic in a collapse.
We infer that the row gains actors and gaps from fallbacks, which keeps the owners behind. Second rounds and witnesses also give a hot cart's owners two fifths more messages than before.

## Fix, in part

A second round now sends each voter only what it lacks, and goes to the other owners only if those are late. The 30 nodes then exchange 39 MB/s. **300 nodes still fail:**

| Build | Before the faults | In the cut | A minute after the heal |
|---|--:|--:|--:|
| Dev, sixteen cores, beside a build and other tests | 167 to 473 MB/s | 312 to 875 MB/s | 1,085 MB/s |
| Release, 32 cores, beside other tests | 49 MB/s | 46 MB/s | 474 MB/s |

So the release build carries the load through the kills and the cut, and collapses in the rejoin. It has not been tried on an idle machine.

An independent attack found that an owner which restarted between the two rounds could be left with half of a request. It now keeps no such row unless it votes.
A row that arrives only after the owner votes again might still do that. One attempt to show it failed.

## Tests

`a_read_shares_only_what_the_owners_that_it_heard_lack` and `an_owner_that_restarts_in_the_middle_of_a_read_is_not_left_with_half_of_a_request`. No test shows the collapse itself yet.

## Cost

A second round waits one timeout longer if an owner falls silent between the rounds.
