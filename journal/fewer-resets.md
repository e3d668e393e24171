---
topic: The network
summary: "the clock in each nonce lets links outlive a short pause, and a full stream drops one message where it dropped the link."
---

# A link outlives a short pause and a burst

*2027-01-05. Status: current.*

**Decision.** Every nonce has four bytes from the clock, so a node that is put back to a snapshot repeats none, and a pause of under 2 s no longer resets its links.
A message that finds its stream full is dropped, and the link stays up. This narrows the rule of [the link](link.md), that a reset is the one cure for every failure.

## Pauses

A node cannot tell a pause from a revert to a memory snapshot, and after a revert it would number its packets again from where the snapshot left off. So every pause of
over 325 ms reset all of its links. On a busy machine such pauses are common, they hit all of its nodes at once, and the handshakes then add to the load that caused them.

| Option | Verdict |
|---|---|
| After a pause, ask each peer for the highest number that it has seen, and go on from there | Not built. It costs a round trip, and a packet that was lost, or that an attacker kept, has a higher number than the peer knows. |
| After a pause, skip ahead by as many numbers as could have been used meanwhile | Not built. The records of a stream do not carry their numbers, and it does nothing for a revert that shows no pause. |
| Draw a random salt for the nonces after each pause | Not built. It too needs the pause to be noticed, and a stream's task can seal a record before the node has looked at its clock. |
| **Put the clock's nanoseconds in every nonce, and send them with the tag** | Chosen. It has no state, and works whether or not the node notices. It adds four bytes and one reading of the clock to each packet. |

A nonce now repeats only if the same number is sealed at the same nanosecond, modulo 4.3 s. The cipher is still AES-GCM-SIV, so even that would show only whether two packets are equal.

The cost of reading the clock was lost in the noise of a busy machine. In five alternating runs of the `message_cost` example, a message by datagram took 1,299 ns (1,114–1,736) with it and 1,417 ns (1,317–1,500) without.

We stopped 10 of 30 nodes, which had 435 links among them all, and counted over the next 15 s. Each cell for 0.6 s is the median of three pauses, with the range. There was one of 2.5 s.

| Pause | Handshake messages before | After |
|---|--:|--:|
| 0.6 s | 480 (480–490) | **0** (0–0) |
| 2.5 s | 1,046 | 498 |

We had not known that a long pause reset every link twice: once when the node woke, and again when its peers had answered its check.

**The second reset stays.** Nonces were not its only purpose. A reverted node has also forgotten which packets it has taken since the snapshot, so someone on the path could play those to it again,
an operator's order among them. A pause of 2 s or more, or any sign of a revert, still ends every session. That leaves a replay possible after a revert that comes within 2 s of its snapshot, and
during the check, which takes at most 300 ms. Both end at the first packet that acknowledges something which the node has not sent.

## Bursts

A stream holds 32 MiB. When a coordinator asked one replica for 200 objects of 1 MiB, the replies overflowed it, and the reset threw away all that was waiting, in every class and in both directions.

| Option | Verdict |
|---|---|
| Have the protocol wait for room | Not built. A replica would have to park the reads that it cannot answer yet, which is one more queue to bound, and one more state for the simulator. |
| Drop only messages that could have been datagrams, and reset for the others | Built first, and it changed nothing: 11 resets in the test. We had guessed that a large reply travels in its request's class. It travels as bulk. |
| **Drop any message that finds its stream full** | Chosen. |

The reset had told the protocols nothing, because they never hear of resets. Each finds a loss by sending a note down the same stream, and the simulator has always dropped the message and kept the stream.
So the real link now does what the simulator had been testing.

Three bursts of those 200 reads, on loopback, took 1.4 s (1.3–1.6) before and 1.2 s (1.2–1.5) after, and every read succeeded. The first burst caused 8 resets before, and dropped 125 messages after. The later two overflowed nothing
in either build. So the gain is not in the burst's own time, but in what else was on the link.

A link is still reset when over 256 MiB waits for all peers together and it has the most.
