# Markers: telling lost from late

2027-01-04. **A background request is sent again only when it is proved lost, by a marker that is echoed along the same ordered streams. It is
given up only when its peer has been silent for 30 s or has lost its disk. One that is very late is kept, and other work goes past it.**
The code is `background/markers.rs` and `pending_request.rs`.

## The problem

A request was sent four times, 0.6 to 4.8 s apart, and then its whole exchange was dropped. A cart of 15 MB needs 13 s at 10 Mbit/s. So a wiped
node asked for it four times, threw all four copies away, and began again, for ever. Any timeout has a link that is slower. Once the
[simulator](simulating-slowness.md) left its slow links unhealed, 21 of 1,500 seeds never settled.

## Options

Only the last was built. The others fail on paper.

| | Why not |
|---|---|
| Back off without end, and accept late replies | It ends, but a reply that takes 13 s is sent five times, and the copies delay everything behind them |
| A timeout from the size and a measured rate | The asker does not know the size, and the rate changes |
| Have the transport report a broken stream | The reply travels on the peer's stream, whose breaks the asker never sees. Nor does it see a full queue there |
| Smaller pieces | Worth having, but there is always a slower link |
| **Ask, behind the request, whether it is still on its way** | Costs a small message each way, at most every 0.3 s for each peer and falling to every 4.8 s, and only while a reply is overdue |

The echo must not overtake a reply. So it waits for the fsync that replies wait for, and a marker is ignored while a request of that peer waits for a cold read.

## Waiting must hold nobody up

The old timeout did a second job that we had not noticed: it freed the partition, and one of 64 slots, for a better peer. Without it, one hung
disk would stop all repair. So a request is **stalled** when its peer is a suspect or has answered nothing for 8 s. It stays, and its reply is
used whenever it comes. But it takes no slot, nothing new is begun with that peer, and the partition may be fetched from another. The price is that a
row which takes over 8 s may come once from each owner. In the case above, the node caught up with 29 MiB sent for the 15 MB cart.

## Wrong guesses

- We took it that ending the timeouts would end the livelocks. 2 of 3,000 seeds still failed: a handoff began only at a moment when no owner was a
  suspect, and with six owners and long round trips there was none. After 8 s it now begins with any owners that have not been given up on.
- We gave up at once on a peer that had left the cluster. But a removed node still hands its rows over, and the owners pull a large cart's fields from it.
- We blamed a link cap that was passed by 4% on the size of handoffs, and shrank those. It was then passed by as much. The cause was the *guess* of 16 KiB that a fetch
  saved up for and mostly got back. A fetch now names the most that it wants.

## What is left

A node on which one event takes 2 s takes that for a pause, and may begin catching up again each time. The simulator heals such a processor as it would a pause.
