---
topic: The network
summary: "datagrams beat TCP for requests, with read p99 of 38 ms against 70 under packet loss."
---

# Datagrams for requests, streams for bulk

*2027-01-04. Status: partly replaced. The choice of datagrams stands. [The link](link.md) replaced the keys, the dialling and the healing.*

**Decision.** Small requests between nodes travel as UDP datagrams, and bulk data on TCP streams. With 0.1% packet loss and a data center out, read p99 was 38 ms
over datagrams and 70 ms over TCP. Datagram keys were derived without a handshake, by a construction of our own.

**Problem.** An operation is about four messages of 30 to 300 bytes, and has 18 µs of CPU in all. With a data center out
there is no third replica to hedge to, and one lost packet stalls everything behind it on a TCP connection. At 600 nodes each
has some 140 busy peers, and gossips with all the rest.

We built both carriers behind one flag. The loser is `--requests-by-stream`, last present in `6252e43`.

**Under loss**, on separate machines with delayed and lossy links, central dead, 18,000 operations/s. Both clusters ran at
once on the same machines, once for each row, so these are single runs.

| Loss | Datagram: read p50 / p99, write p99 (ms) | Stream |
|---|---|---|
| 0.1% | 32.8 / **37.9**, 39 | 33.3 / 69.6, 131 |
| 1% | 33.0 / 71.7, 80 | 38.1 / 73.2, 92 |

Streams also set off 10 to 25 times the hedges, and cost 6 to 9% more CPU. At 1% neither holds 50 ms: two reads in a hundred
lose a packet, and need a second round trip. ([Second copies](slow-requests.md#loss) have since cured that.) Latency with no loss was not compared.

**CPU for one message**, both ends and the kernel, with no loss (`cargo run --release -p cartwheel-peers --example
message_cost -- NODES MESSAGES_PER_TURN`). Three alternating runs, on a shared but lightly loaded machine, in ns:

| Nodes, messages a turn | Stream | Datagrams | Datagrams in trains |
|---|---|---|---|
| 7, 20 | 3,480-4,160 | 2,180-3,110 | 2,340-2,990 |
| 7, 200 | 450-500 | 520-560 | **350-370** |
| 7, 1,000 | **190-220** | 400-480 | 200-230 |
| 60, 20 | 9,960-11,440 | **4,580-4,780** | 4,630-5,240 |
| 60, 200 | 2,710-2,820 | **1,160-1,410** | 1,290-1,560 |

We expected datagrams to win everywhere, and plain ones lost to TCP once a peer got several packets a turn: TCP passes them
through the kernel as one. Trains (segmentation offload, `569cf2b`) do the same for datagrams. They seem to cost 5 to 10% where
batches are thin, which is about the noise. The larger lesson is in the columns' height: the price is for each packet and
each wake-up, not for each message. See [gathering](gathering.md).

**Keys without a handshake.** QUIC, Noise and TLS all begin with a round trip, and again after each restart of the peer. A
hedge to a rarely used stand-in cannot afford one, and gossip would keep 600 sessions warm. So a datagram's key is derived from
the secret, a random salt in its header, and both ends' names. What we gave up:

- Datagrams have no forward secrecy. Streams do: they exchange X25519 keys.
- A node that has restarted takes a replayed datagram for a late duplicate. The protocols take any number of those, but a
  replayed gossip datagram can point replies at a peer's former address until that peer next gossips.
- Datagrams have no congestion control. [Admission](admission.md) bounds what is in flight, and bulk stays on TCP.
- The construction is ours, from BLAKE3, X25519 and AES-GCM (since [made SIV](incarnations.md#reverts)), and no cryptographer has reviewed it.

We first planned to rotate the secret in two steps, with peers agreeing on one that both have. With no handshake there is
nowhere to agree, so it takes three: `add`, `use`, `retire`.

**Healing.** TCP backs off for minutes on a link that swallows packets, so a stream gives up after 3 s and is dialled again.
With nftables dropping all of one node's packets for 2, 8 and 20 s, the first W=3 write of 100 KB after healing took 0.21, 0.18
and 0.31 s.

**A cliff that remains.** A message over about 1,355 bytes takes a stream, so a cart that large is exposed to stalls again, and
its first read from a new peer waits two round trips for the dial. Cutting it into datagrams was not tried.
