---
topic: Hangs, crashes and refusals
summary: "the retry budget now refunds a resend that made up for a loss."
---

# A blip of one second left requests waiting for minutes

*2027-01-05. Status: fixed.*

## How it showed

The network between nodes dropped everything for one second, as 2,000 requests came to one node. The cluster then had nothing else to do. Over 1,800 of them were
unanswered 10 s later, and most after 25 s. That was so for writes on three and on six nodes, and for reads on thirty.

## Cause

Every resend is paid for from [the retry budget](../health-and-budget.md). The blip emptied the accounts. With no new requests they earned only the trickle, which is
50 messages a second divided by the number of members: at 600 nodes, one resend in 12 s.

There was a refund, but only for a write that was resent as a datagram and acknowledged within 100 ms, and only of its price. Reads, listings and requests for dots had none.

## Fix

The budget could not tell loss from load. It now does, in one place and for every kind of request.

- **Each resend of an unanswered request leaves a receipt.** If the first answer to that request is the resend's own, the earlier tries were lost, and the resend
  gets back twice its price. So resends double with each round trip, as TCP's window does. If the answer was not prompt but the peer is healthy, as behind a slow disk, it gets back 1.25 times its price.
  After a second it gets nothing. A peer that is only slow answers the first try first, which cancels the receipt.
- **An empty account lends the price of one resend**, at most twice a second, if the peer has replied since it was last asked anything. That starts the doubling at any size of cluster.
  A silent peer gets no loan. It is knocked on by stream, as before, and its reply to that is enough.

Hedges to another node, and questions that are repeated because the answer would not do, get neither.

## Tests

The stories in `traps/blips.rs`, such as `reads_that_were_lost_in_a_blip_are_answered_soon_after_it`. `resends_to_owners_that_are_late_stay_a_share_of_the_requests` and
`only_a_resend_that_is_answered_first_is_refunded` hold the other side. Planted bugs remove the refund and the loan.

## Cost

The bound on what a troubled node receives is looser. A node that drops requests and answers the rest promptly may be sent resends until half of them are lost.
Each coordinator with a stalled request may also send it two more messages a second. No message changed.

The simulated storms that CI runs keep their limits. At 600 nodes, a power cut, slow disks and a data center's outage reach the same peaks as before. The storm
`hot-cart`, which already failed there, is a little worse. These are the means of five seeds, with quorum reads:

| | Peak packets | Requests unanswered | Times that a healthy node was found unreachable |
|---|--:|--:|--:|
| Before | 1.83× | 57 | 38 |
| Now | 1.87× | 61 | 69 |
| The first attempt | 1.91× | 103 | 126 |

## Attempts that failed

At first every answer within a second was refunded, whatever the peer's health. Owners that stood still for most of each second, and dropped what they had no room for, then drew more resends.

## Independent attack

Cuts of 3 s and 8 s, and runs of 8 and 20 short blips, left no request waiting 2 s later: `no_request_is_left_waiting_after_long_or_repeated_blips`.

We also ran 300 real nodes under load, killed and restarted 20, and cut off a data center. Packets may peak at twice their steady rate, and **this version missed that**. Each row is one run.
The nodes shared four cores, which is far too few, and the steady rate itself varied by a third or more. So the runs neither show a storm nor rule one out, and should be repeated on a larger machine.

| | Steady packets a second | Peak | Peak over steady | A minute after the heal |
|---|--:|--:|--:|--:|
| Now, a development build | 45,000 | 93,000 | 2.1× | 81,000 |
| Before the fix, with quorum reads | 37,000 | 102,000 | 2.8× | 14,000 |
| Before the fix, with local reads | 81,000 | 100,000 | 1.2× | 25,000 |

We then ran it once more, with a release build and all 32 cores, which other work was also using. It kept both limits: packets peaked at 1.8 times their steady 102,000 a second, and bytes were back to steady a minute after the heal.
