---
topic: The network
summary: "a background request is resent only when it is proved lost, so a slow link no longer stops catching up."
---

# Telling a lost background request from a late one

*2027-01-04. Status: replaced by [walks on the channel](growing-trees.md).*

**Decision.** A background request, for repair or handoff, is sent again only when it is proved lost. The proof is a
*marker*: a small message that follows the request along the same ordered streams, and is echoed back. If the echo
arrives without the reply, the request or its reply was lost. A request is abandoned only when its peer has been silent
for 30 s or has lost its disk.

The code is `pacing/markers.rs` and `pending_request.rs`.

## The problem

A request was sent four times, 0.6 to 4.8 s apart, and then its whole exchange was dropped. But a cart of 15 MB needs 13
s at 10 Mbit/s. So a wiped node asked for that cart four times, discarded all four copies as too late, and began again,
for ever. Whatever the timeout, some link is slower. Once [the simulator](simulating-slowness.md) stopped healing its
slow links, 21 of 1,500 runs never settled.

## Options

Only the last was built. The others fail on paper.

| Option | Verdict |
|---|---|
| Back off without limit, and accept late replies | The exchange does finish, but a reply that takes 13 s is sent five times, and the copies delay everything behind them. |
| Compute a timeout from the size and a measured rate | The asking node does not know the reply's size, and the rate changes. |
| Have the transport report a broken stream | The reply travels on the peer's stream, and the asking node sees neither that stream break nor its queue overflow. |
| Send smaller pieces | Worth having, but there is always a slower link. |
| **Send a marker behind the request** | Chosen. It costs one small message each way, and only while a reply is overdue: at most every 0.3 s for each peer, slowing to every 4.8 s. |

The echo must not overtake a reply. So it waits for the same fsync that replies wait for, and a marker is ignored while
one of that peer's requests is waiting for [a disk read](cold-reads.md).

## A waiting request must not block other work

The old timeout did a second job that we had not noticed. It freed the partition, and one of 64 slots, for use with a
better peer. Without it, one hung disk would stop all repair.

So a request is called *stalled* when its peer is a [suspect](failure-detection.md) or has answered nothing for 8 s. A
stalled request is kept, and its reply is used whenever it comes. But it takes no slot, nothing new is begun with that
peer, and the partition may be fetched from another owner. The price is that a row that takes over 8 s to send may come
once from each owner. In the case above, the node caught up with 29 MiB sent for the 15 MB cart.

## Wrong guesses

- **That removing the timeouts would end the livelocks.** Two of 3,000 runs still failed. A handoff began only at a
  moment when no owner was a suspect, and with six owners and long round trips there was no such moment. After 8 s it
  now begins with whichever owners have not been given up on.
- **That we could give up at once on a peer that had left the cluster.** A removed node still hands its rows over, and
  the owners fetched a [large cart's](large-carts.md) fields from it. Since [a cart has one form](cart-limit.md),
  nobody asks a former member for anything, and we give up at once again.
- **That the size of handoffs made a link exceed its cap by 4%.** We shrank them, and the cap was exceeded by as much.
  The real cause was that a fetch reserved a *guess* of 16 KiB, and got most of it back. A fetch now states the most
  that it wants.

## What is left

If a single event takes a node 2 s, the node mistakes that for a pause, and may start catching up again each time. The
simulator heals such a slow processor as it would a pause, so it does not test this.
