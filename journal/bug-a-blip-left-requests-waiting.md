# A blip of one second left requests waiting for minutes

*2027-01-05. Status: fixed.*

## How it showed

The network between nodes dropped everything for one second, as 2,000 requests came to one node. The cluster then had nothing else to do. Over 1,800 of them were
unanswered 10 s later, and most after 25 s. That was so for writes on three and on six nodes, and for reads on thirty.

## Cause

Every resend is paid for from [the retry budget](health-and-budget.md). The blip emptied the accounts. With no new requests they earned only the trickle, which is
50 messages a second divided by the number of members: at 600 nodes, one resend in 12 s.

There was a refund, but only for a write that was resent as a datagram and acknowledged within 100 ms, and only of its price. Reads, listings and requests for dots had none.

## Fix

The budget could not tell loss from load. It now does, in one place and for every kind of request.

- **Each resend of an unanswered request leaves a receipt.** If the first answer to that request is the resend's own, the earlier tries were lost, and the resend
  gets back twice its price. So resends double with each round trip, as TCP's window does. If the answer took longer than a healthy node's would, it gets back 1.25 times its price,
  and after a second nothing. A peer that is only slow answers the first try first, which cancels the receipt.
- **An empty account lends the price of one resend**, at most twice a second, if the peer has replied since it was last asked anything. That starts the doubling at any size of cluster.
  A silent peer gets no loan. It is knocked on by stream, as before, and its reply to that is enough.

Hedges to another node, and questions that are repeated because the answer would not do, get neither.

## Tests

The stories in `traps/blips.rs`, such as `reads_that_were_lost_in_a_blip_are_answered_soon_after_it`. `resends_to_owners_that_are_late_stay_a_share_of_the_requests` and
`only_a_resend_that_is_answered_first_is_refunded` hold the other side. Planted bugs remove the refund and the loan.

## Cost

The bound on what a troubled node receives is looser. A node that drops requests and answers the rest within a second may be sent resends until a fifth of them are lost, or half
if it answers promptly. Each coordinator with a stalled request may also send it two more messages a second. The simulated storms keep their limits. No message changed.
