---
topic: The network
summary: "one layer orders, resends and judges peers, and a receiver's queue sets its senders' credit."
---

# One channel copes with loss, lateness and overload

*2027-01-08. Status: current.*

**Decision.** `crates/channel` delivers items between two nodes in order and once, gives credit for requests, and keeps one
verdict on each peer. It is a state machine beneath the protocol, and its acknowledgements also expose a memory snapshot. Witnesses' steps and
the news of a start travel on it. [Other messages follow as they are replaced](moving-to-the-channel.md).

## The problem

At `207d5b7c` the protocol had 71 kinds of message, 23 loops that resend, and twelve tests of whether a peer is late. Each request kept
its own timers, so a late peer made every request do more. At 11,667 operations a second a core, a cut of 10 s took read p99 to between
1 and 5 s. Nothing limited a sender by what its receiver could take.

## Options

All figures are from the channel's own simulated network, with a virtual clock, so they repeat exactly and say nothing of processor time:
`cargo test -p cartwheel-channel --test network -- --nocapture`. The losing variants were edits of a few lines each, and were not committed.

### Frames of whole items, not a stream of bytes

A stream of bytes fills packets better. But a story could then not see what a packet carries, and a tag would name no item. QUIC's
streams were not tried again: [the link](link.md) measured them at twice the processor time, and they neither repeat nor vouch for a history.

### Three tracks, not one order

One order would make every small write wait behind a megabyte on TCP. So large and background items have tracks of their own. A frame on those
names how many quick frames come first, so it can be overtaken and never overtakes.

The design had been checked in an executable model with one order. We made half the frames of some kinds take a slow track there, and ran
three random searches of 3,000 schedules each.

| Overtaken by later items | Schedules of 9,000 that fail |
|---|--:|
| A read's answer and result, an offer, a save | 0 |
| A pull's reply, with its cursor and what it says of promises | 249: in 122 a cover lacks a saved write, and 127 never settle |
| A pull's rows alone. The cursor and promises come afresh on the quick track | 0 |

So **only facts that stay true may take a slow track**: rows and deltas, but nothing about the sender's promises. Large `Store`s on a
slow track were not modelled. They need a count of their own in `Stored`, and must not be left out of a pull as counted.

### Credit from the receiver's queue

The aim is a window of what the receiver finishes in a round trip and 20 ms.

- *The sender times its own requests.* Not built. A job takes 0, 30 or 1,700 ms for reasons that are no queue, and a window that shrinks for those starves a healthy node.
- *The sender compares the round trip with the least that it has seen.* Not built. It cannot tell a longer link from a queue that stands.
- *The receiver divides its capacity among its peers.* Not built. Two mirrors that send most of the work would each get 1/600.
- **The receiver says how long frames wait**, and each sender scales its window by Little's law. It needs no count of peers and no cost of a request.

One receiver takes 40,000 items a second, and its senders want 5 to 15 times that:

| Senders | Round trip, ms | Receiver busy | Queue p99, ms | In the first 4 s | Least and greatest share |
|--:|--:|--:|--:|--:|--:|
| 1 | 0 | 99% | 32 | 31 | |
| 2 | 28 | 99% | 29 | 33 | 88,211 and 111,788 |
| 20 | 80 | 100% | 31 | 194 | 9,581 and 11,347 |
| 600 | 28 | 100% | 27 | 890 | 304 and 385 |

The first second of a fifteenfold overload still queues at the receiver, since the wait that it reports grows only as fast as time passes.

What each detail gained. The first three came with other small changes, and the rest alone.

| Change | Before | After |
|---|--:|--:|
| Report one average wait to all, not each sender's last frame's. Shares of two equal senders | 6,918 and 69,862 | 38,922 and 37,100 |
| The same. What a modest sender beside them gets of 4,000 | 3,209 | 3,982 |
| Cap the extra that each window gets at a sixteenth. Queue with 600 senders, who then stopped calling it late | 48 ms | 26 ms |
| Start at 32 KiB, not 256. Bytes sent for each that is useful, at 50 KB/s | 2.47 | 1.79 |
| Pace requests on a full link. Useful part of 1 MB/s with a buffer of 5 ms | 11% | 32% |
| Pace at one window a round trip, cut by a third, and grow slowly for 10 s afterwards | 32% | 66% |

### Loss

A frame is sent again only when an acknowledgement shows that a later packet came without it. So a megabyte that takes 50 s is sent once, and a link
that turns 1.5 s long gets nothing twice. On a link that has lately lost a datagram, each is repeated after 6 ms ([now 3](waits-of-a-read.md)). With three full packets in each millisecond and 14 ms one way:

| Loss | Delay p99, ms | Bytes sent for each |
|--:|--:|--:|
| 0 | 15 | 1.16 |
| 0.1% | 18 | 2.27 |
| 1% | 21 | 2.31 |
| 10%, taken for a full link, with no repeats | 143 | 1.29 |

The transport still doubles datagrams above 0.5% of loss, for the messages that are not on the channel. That goes with the last of them.

### Sessions need no order of runs

The design had a peer prove a revert by naming a later run. Runs are random, and neither a clock nor a disk can order them. So each end names its half
of a session with a nonce, and believes only packets that repeat it. `identity/contacts.rs` already orders a peer's lives, for every message, and stays.

A session vouches for one history only if it was **open in the snapshot**. Two histories of a node that is still calling get two sessions, and both are
acknowledged. So an issuer draws its actors after the session has opened.

## At 600 nodes

A turn touches only the peers that had an event or a timer. An idle session sends nothing. A silent peer gets no frames, and steps to it share one. A node that is cut off from 400 members,
and owes each something, sends at most 500 probes a second, and has told them all 1.1 s after the heal.

## Wrong guesses

- **That one probe at a time for each peer is little.** The search for a witness asked many members with a step, and each was then probed until it answered. Sixty
  starved nodes got 6,500 probes in 14 s, where the old chains had sent 1,100, and a hot cart grew in 8 runs of 8. A search now *calls*, which is one packet and no debt:
  1,070, and 2 runs of 16 (7 of 24 before the channel).
- **That a probe's answer ends the wait.** On a link longer than the pause between probes, there was always a newer probe, and they never stopped.
- **That the time for which an echo was held can be subtracted.** Two clocks 1% apart made a 21 ms link look like none after an idle second, and a node chose the farther witness.
- **That a receiver with no room can just drop frames.** Thirty-two frames of 1 MiB were sent 1,400 times in 0.3 s. It now says that it has no room.
- **That six gaps are enough in an acknowledgement.** At 10% loss the delay was 2.8 s. With a bitmap of 256 frames it was 0.19.
- **That resends should fit in the window.** Replies need no credit, so they outran their own resends, and the delay was 25 s. Resends now follow arrivals.
- **That a pause which nobody objects to need not end sessions.** An independent review lost a saved add that way: the pause was a revert of the witness, which then acknowledged a second history.
  Every long pause now resets the channel, as it had emptied the old register.
- The same review found three stalls. A small frame that had gone by stream waited for TCP although datagrams worked again. An idle peer without UDP got ten probes a second for ever. And one
  first answer that had waited out a pause of 10 s put off silence to 21 s.
