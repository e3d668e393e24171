---
topic: The network
summary: "a link keeps its keys through a cut and has a connection only while it needs one, so a heal makes no handshake and an idle member costs no packet."
---

# A link keeps its keys through a silence, and has a connection only while it needs one

*2027-01-10. Status: current. It replaces "one cure for every failure" in [the link](link.md).*

**Decision.** A link that falls silent or loses a connection is *suspended*, and the first genuine packet resumes it with the same keys. Only a node's first dozen links keep a TCP connection ready.
The rest dial one when they have a frame for it, from either end, and close it when it is unused. So an idle link costs no packet and no descriptor, and a heal costs no public-key work.

## The problem

Three things grew with the number of members. Every link had a connection with keepalives. Three seconds of silence ended a link, so a cut was spent sending hellos of 548 bytes, and its heal made 90 handshakes on each of 180 nodes.
And a handshake was followed by a dial, which is about a dozen packets.

All figures are from single runs of real processes, on a machine whose load was between 50 and 170. Trust the counts, and no time.

## Options for a silence

| Option | Verdict |
|---|---|
| Resume by a ticket, with a handshake that has no curve arithmetic | Not built. It is a second handshake of our own design, and saves no packet |
| Never give a link up, and go on sending | Not built. Messages would be lost where they now wait, and nothing would bound what a dead peer costs |
| **Keep the link, and let a dial send knocks of 42 bytes in the place of hellos** | Chosen. The dial's queue, pauses and hurry at a heal are as they were. The link stays in the table, so a rekey, a revocation and a retired secret end it with no further rule |

No nonce is used twice. Datagrams go on with their numbers. Each connection has a number in the five spare bits of its nonces' channel, and an end accepts each number once. After 32 the link is made anew.
Each end says in the handshake whether it can resume. Release 0.3.0 pads that field with zero, and its links are treated as before. Nine nodes of both builds went through a cut together.

Three nets catch what resuming cannot cure. A peer that has forgotten the session says so. The 32nd try, the 64th and so on are hellos, in case that word is lost. And a link that times out three times, each just after resuming, is reset, since only a handshake measures a path that has grown longer.

## Options for connections

| Option | Verdict |
|---|---|
| Close by an exchange of goodbyes, so that no frame can cross the close | Not built. Frames would wait for the old connection's end. The race needs a frame within one round trip of a close, and the channel repairs it |
| Take a connection for stale after 20 s, and dial another | Not built. A thin link can take longer than that to drain the kernel's buffer, and would start over for ever |
| Keep every connection for a minute after its last frame | Built first. A founding had left 72 on each of 180 nodes, and their keepalives and closes doubled the idle packets |
| **A minute for the background, whose peers are few, and 8 s with no keepalive for the foreground** | Chosen |

## Figures

For each of 180 nodes, unless it says otherwise. The load was 300 operations a second through random nodes, and the cut lasted 20 s. The last column also has [the changes to states](crowds-of-holders.md), and forgets lags.

| | Before | Keys kept, connections for a minute | Now |
|---|--:|--:|--:|
| Idle: packets a second (with 30 nodes) | 31.5 (10.2) | 18.9 (9.4) | 9.7 and 10.1 (8.9) |
| Idle: open files | 216 | 99 | 36 |
| Later in the cut: kB sent in 10 s | 544 | 279 | 188 and 252 |
| Heal: handshake messages | 104 | 0 | 0 |
| Heal: extra MB, in all | 81 | 72 | 32 and 34 |

180 founders that started at once on five cores settled in 115 s, in one run. An earlier build had not in 220 s.

## Three smaller causes

- **A pause made a node send every datagram twice.** It drops what has waited in its socket, and took the gaps for a lossy path. After five pauses each, 90 nodes got 3,431 second copies each in 68 s, and their packets went from 69 to 141 a second. Those gaps are no longer counted.
- **A short cut was blamed on the path's MTU.** TCP timed out just after datagrams had come back. A run of 600 nodes logged that 3,071 times. A timeout now counts only if no knock went unanswered meanwhile. No test shows this one, since the tests' relay acknowledges what it stalls.
- **Every member that had lagged was pinged until it was prompt**, at 2.5 a second for all of them. After a founding of 180 that was 126 pings in 20 s, where 74 are usual. A lag is now forgotten after 5 s.

## What it costs

- In a large cluster, the first long message to a member waits a round trip for its dial.
- A peer of a large cluster that lacks TCP is found out by the first such message, and not as the link is made.
- A cut now begins with a dial to each member that is probed by stream. That [may slow a starved cluster](crowds-of-holders.md#what-is-left).
- Keys stay in memory for up to two hours of silence, where it was ten minutes. A link still lasts a day at most.

## Wrong guesses

That handshakes were most of a heal's bytes. With none, 180 nodes still sent 72 MB. The rest was [states](crowds-of-holders.md).

## What is left

- A pause of over 2 s still ends every link, so that nothing can be replayed after a revert. Founders on a thirty-sixth of a core made 317 handshake messages where 179 would do.
- Random pings and the roll call still give every pair a session. That is memory, and a handshake in 18 hours.
