# A window for each stream

2027-01-04. **A delta too large for a datagram is admitted to each peer's stream by bytes, waits in the coordinator until there is room, and is sent
again only when a probe behind it proves that it was lost.** Large pages are likewise sent once.

## The problem

200 puts of 1 MiB on links of 100 Mbit/s, with no fault: 150 were refused. The node took on all 200, since it counted requests. Each was late, since
it was queued behind the others, and so was sent again, into a stream that still held it. The transport's queue overflowed and dropped frames, and the
copies that did arrive came too late to count.

## Options

| | |
|---|---|
| Count bytes at the node's door | One queue for all peers, so a slow owner holds up large writes to healthy ones. It frees no memory, since the bytes have been read from the client already. And it says nothing about when to resend. |
| Have the transport report what it dropped | It cannot know what a broken connection had delivered, and the simulator would test a copy of the logic. |
| Ask "have you got it?" for each write | "No" may mean "not yet", unless the question travels behind the delta. Then one question serves for all the writes. |
| **A window for each peer and size, and a probe down the same stream** | Chosen, and the only one built. |

There are three sizes. Up to 1,200 bytes a delta is a datagram, and is simply sent again. Up to 64 KiB it has a window of 2 MiB, and the two-second
promise. Beyond that it has another stream, a window of 8 MiB, three quarters of the replica's write buffer at most, and no deadline while its queue moves.
A window opens when the delta is on *disk*, so it holds writers back for a slow disk as for a slow link.

Waiting deltas share the client's bytes, which the API has already counted against its budget, and are called off when the write ends. So they never fill the
transport's queue. Replies and background work still can; what it drops is counted, and the same kind of probe finds it out.

## Results

Real processes, with each link between data centers limited by `tc`. A small add was sent every 50 ms meanwhile, and none was refused.

| | Saved or read | Between nodes | Needed |
|---|---|---|---|
| 200 puts of 1 MiB at 100 Mbit/s, before | 50 | | 400 MiB |
| With windows | 200 | 664 MiB | 400 |
| And the coordinator's own copy kept in step | 200 | 432 MiB | 400 |
| 150 strict reads of 1 MiB, nine nodes | 150 | 330 MiB | up to 300 |

In the simulator one page on a stream of 50 KB/s was sent 294 times by three owners, and is now sent three times.

## Wrong guesses

- That not resending would be enough. The coordinator is an owner too, and its own disk had all 200 values at once. Repair saw that the peers lacked them, and
  fetched them over the same link. Its own copy now waits until another is on its way. (Between those two rows, repair also stopped resending its own late
  requests, so the gain is not all from this.) Repair can still duplicate what is in flight, and more where a neighbour is the local owner.
- That a large write could share the ordinary deadlines, with time added for its size. A burst was then answered `degraded` with no fault anywhere.
- That a probe answered "after all before it" needs one fsync. A keyed delta needs two, so the probe overtook it on a slow disk.
