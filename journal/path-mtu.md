---
topic: The network
summary: "datagrams start large, and shrink only when they seem to vanish. The link has a simpler rule now."
---

# Path MTU, with no probes on a healthy path

*2027-01-04. Status: replaced by a simpler rule, in [the link](link.md#path-mtu). The crate `mtu` was last at `0442714`.*

**Decision.** Each datagram reports the largest that has come the other way. A size that is sent and never reported starts a check by padded probes, and
whatever exceeds the result goes by TCP. The rule is the pure crate `mtu`, which the transport and the simulator both drive.

## The problem

Datagrams were up to 1,400 bytes on every path. Where larger packets vanished, pings passed and the cluster looked settled, but values that nearly filled a datagram
could never be written. Small messages packed together, or padded for segmentation offload, met the same fate.

## Options

Only the last was built.

| | Why not |
|---|---|
| A limit of 1,200, as QUIC begins with | A sixth more packets under load on every healthy path, and a smaller MTU is as broken as before |
| Send every second try by stream | No state, but each such message pays a timeout for ever, and gossip has no second try |
| Begin small and probe upwards (RFC 8899) | A node has 600 peers and little to say to most. Noticing a new black hole within a second takes 600 probes a second, more than its 430 packets of work |
| **Begin large; probe only in doubt** | Two bytes a datagram |

With no loss, requests and replies cause no probe at all. With one packet in a thousand lost, the simulator counts:

| Nodes | A write every | Messages | Probes | When two overdue reports started a check, not three | And each size was reported once |
|---|---|--:|--:|--:|--:|
| 9 | 2 ms | 20,490 | 0 | 78 | 111 |
| 9 | 50 ms | 29,786 | 6 | 234 | 253 |
| 60 | 2 ms | 26,158 | 36 | 246 | 324 |

The 246 was luck: four other seeds gave 304 to 395, which is over one probe in a hundred messages.

## Details that matter

- Reports give exact sizes, padding included. With size classes, datagrams of 1,372 bytes that pass would vouch for those of 1,373 that do not.
- A peer that answers no probe is probably down, so its limit stays. The question is then also put by stream, twice a second at most for the whole node. If
  that is answered and no datagram has arrived, the limit is zero and the cluster runs on TCP alone.
- Questions back off during a cut, and begin again at the first report after it. Without that, 1 seed in 30,000 held a write for 5 s.
- A message that goes by stream only because it is too large for the path's datagrams is dropped if others like it have been waiting there for a second. (At first *any* queue counted, and probes then kept every ping out.) Its sender takes it for a datagram and
  repeats it, and in 1 of 32,000 seeds aimed at such paths the copies came faster than a slow stream carried them, so a write never ended. Exempting messages over 1,400 bytes did the same to a read.
- The probes measure the round trip, and a stream's timeouts now follow it. They had been 3 s, which no handshake meets over a round trip of 1.5 s.
  Simply doubling them after each failure would have made every healed cut wait for TCP's own backoff.
- When offload is refused (`EIO`, `EMSGSIZE`, or `EINVAL` on older kernels), the datagram is sent again without it. Offload stays off only if that works, since a bad address is `EINVAL` too.

## A wrong guess

We took lost padding for a narrow path. In the simulator a starved node dropped datagrams from its full inbox, so its peers set their limits to zero and
pinged it by stream, where nothing is dropped: its backlog grew to a quarter of an hour. Half of that was the simulator, whose inbox served streams
first. The other half was real, and a check now keeps any size that ordinary traffic has been seen to carry.

## Open: a thin link that many paths share stays full

Put 12 of 24 nodes behind one link of 17 to 40 KB/s, and send 200 writes of 500 bytes at once. The full link drops the padding, the question is answered
by stream, and the limits of all 144 paths fall. Pings then go by stream, every peer is lagging and so is pinged more, and the checks are repeated.
The link is still full five simulated minutes later. The search's clusters do settle in this state, but slowly.

| Tried | Probes a minute | Paths still narrow at 40 KB/s | At 17 to 24 KB/s |
|---|--:|--:|--:|
| Nothing | 21,000 to 34,000 | 144 | 144 |
| No padding is repeated within two round trips | 14,000 to 24,000 | 144 | 144 |
| That, and the rest between checks doubles to 80 s while answers are slow | about 2,000 | 144 | 144 |
| The first, and a lagging peer is pinged ever more seldom, down to every 20 s | up to 17,000 | 0 | 129 to 144 |
| All three | up to 2,000 | 0 | 43 to 137 |

We had guessed that the probes were what kept the link full. With a tenth of them it stays full: the pings are enough. None of these was kept, since none
cures the thinnest links and the last three delay the return to normal after a link mends. What is wanted is one budget for each node, for pings and probes together.
