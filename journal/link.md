---
topic: The network
summary: "Noise over UDP and TCP costs about half of QUIC's CPU time for a message, and each node has its own key."
---

# One link to each peer, on Noise

*2027-01-04. Status: current, except that [a short pause or a full stream no longer resets a link](fewer-resets.md). Credentials can now be [revoked](revocation.md), and [a link outlasts a silence](links-that-last.md).*

**Decision.** A node has one link to each peer. One round trip of the Noise protocol makes it, and it then carries datagrams over UDP and streams over TCP, in both
directions. We also built it on QUIC, which took 1.8 times the CPU time for a message at 140 peers. Each node has its own key, and a credential from the operator.

## The problem

[The first transport](transport.md) derived every datagram's key from one secret in the cluster file, by a construction of our own. Scripts showed three attacks on it.
Whoever later got the cluster file could read a recording. A recorded admin order was obeyed again after a restart. A datagram made of 1,679 tiny forgeries cost two key
derivations for each, and so over half of the node's thread.

It also made the protocols' work harder. A stream ran one way, so a large reply had to dial back. A full or broken stream dropped messages and told nobody, so each
protocol had to find out by itself what was lost.

## The two candidates

We built each just far enough to measure, behind one interface and on the same batched socket. QUIC is `quinn-proto`, with mutual TLS and as few acknowledgements as
it allows. Noise is `snow`. Both are in `testing/link-trial`, at commit `f31fb98`.

Two network namespaces were joined by a link with a round trip of 20 ms, on which nftables dropped packets at random. One node sent 23,000 requests of 115 bytes a
second, so that it handled about half as many messages as at the target rate, and asked again after 30 ms without a reply. CPU time is that node's, with the kernel's. Each figure is the median of three
runs, with the range. The machine was shared, so trust the CPU times more than the latencies.

| | Loss | Noise | QUIC with BBR | QUIC with Cubic |
|---|---|---|---|---|
| CPU for a message, 2 peers (µs) | 0.1% | **1.9** (1.8-2.2) | 2.4 (2.2-2.6) | 2.5 (2.4-2.6) |
| | 1% | **2.1** (1.9-2.2) | 2.9 (2.2-3.0) | 3.4 (2.5-3.5) |
| CPU for a message, 140 peers (µs) | 0.1% | **4.8** (4.3-5.1) | 8.7 (8.5-9.5) | 8.4 (8.1-9.2) |
| | 1% | **4.8** (4.8-4.9) | 8.8 (8.8-9.7) | 8.9 (8.6-9.0) |
| p99 by datagram, 2 peers (ms) | 0.1% | 23.7 (23.5-24.0) | 23.9 (23.8-24.0) | 382 (224-800) |
| | 1% | 51.7 (51.5-52.7) | 52.0 (51.8-52.1) | 61% never answered |
| p99 by datagram, 140 peers (ms) | 0.1% | 24.6 (24.1-24.6) | 26.1 (25.6-26.6) | 25.4 (25.1-26.0) |
| | 1% | 52.7 (52.4-52.9) | 53.7 (53.7-54.0) | 53.6 (53.6-53.7) |
| p99 by stream, 1,000 a second (ms) | 0.1% | 40 (36-41) | 37 (37-40) | 42 (40-42) |
| | 1% | 47 (46-59) | 47 (46-54) | 78 (58-153) |
| Bulk (MB/s) | 0.1% | 65 (62-75) | **86** (86-86) | 2.9 (2.1-3.0) |
| | 1% | 59 (55-70) | **79** (78-83) | 0.9 (0.9-0.9) |
| CPU for bulk (ms a MB) | 0.1% | **2.3** (2.1-2.7) | 6.3 (6.1-6.3) | 29 (25-38) |
| Packets for a message, 600 quiet peers | 0.1% | **1.00** | 1.42 | |
| Handshake, one end's CPU (ms) | 0.1% | **0.47** (0.45-0.49) | 1.11 (1.06-1.13) | |
| Memory for each of 600 peers (KiB) | 0.1% | **0.9** | 21.9 (21.9-22.0) | |
| First reply after a cut of 50 s (s) | 0.1% | 0.06 | 0.23 (0.23-0.25) | |

- Noise's streams ran on the kernel's BBR. On the kernel's Cubic, bulk was 3.8 (3.1-5.4) and 0.7 (0.6-1.1) MB/s. So on a lossy link the operator's choice of
  congestion control matters far more than our choice of library.
- In the last row both shook hands again after a second of silence. Left to its own timers, QUIC took 10 s (9-44) after the heal.
- The trial flatters Noise in two rows, since it checked no credential and dialled TCP only when needed. The finished link takes 0.56 ms and 11 KiB for each of 600
  peers, with its TCP connection in use and without the kernel's memory for that.

## Why Noise

An operation is about four messages, each sent and received. At 140 peers QUIC would add up to 30 µs to it, where a core has 57 µs at the rate that we want with a data
center out. With two peers it would add about 5 µs. Its datagrams also obey congestion control, so requests would depend on a BBR that `quinn` calls experimental: with
its default, Cubic, one lost packet in a thousand stopped a busy pair of nodes. Its cipher is plain GCM, which a machine that is put back to a snapshot breaks before
it can know. And it cannot use a path under 1,200 bytes.

QUIC's advantage is real: it would have been far less code of ours, and reviewed by many more people. The finished link is not smaller than what it replaced.

We had guessed that QUIC would lose by its acknowledgements. At 23,000 requests a second it sent no more packets than Noise, because they rode on other traffic. It lost on the
work for each packet.

## How the link works

**The handshake** is `Noise_IXpsk0_25519_AESGCM_SHA256`. In the pattern IX neither end needs the other's key beforehand, which suits a seed. The cluster's secret is
the pre-shared key, and also keys a MAC on each handshake packet, so a stranger's packet costs one hash. We chose UDP for it, though a handshake over TCP would have
needed no retransmission of ours, because TCP adds a round trip to every first message and to every pause. A turn of the node's loop takes at most eight handshakes,
and a node at most 2,000 a second. A node made links to 600 peers in 0.42 s.

**The cipher** for messages is AES-256-GCM-SIV, with the two keys that Noise ends with. This is our one departure from the Noise specification. A node that is put back
to a snapshot calls `rekey` when it notices, and SIV makes the nonces that it repeats before then nearly harmless. If it never notices, its peer drops its datagram as a
replay and answers with an acknowledgement of a number that the node has not yet sent. That shows the revert, and costs one round trip.

**Streams** share two TCP connections. One is for background traffic, and is dialled on first use. The other is dialled with the link, because the reply to a small
request may be large. On it the classes take turns, and large messages go in pieces of 32 KiB. A connection for each class would have meant six dials for each link.

**One cure for every failure.** A closed connection, a full stream, three seconds of silence, a retired secret and a snapshot all reset the link. The node is told, and
the next message makes a new link. We considered keeping a session through a cut, which would save the handshake afterwards, and renewing keys without a reset. Each
needed a second set of states, and the protocols must cope with resets anyway. The price is that every pause of over 325 ms now loses what was on the node's streams.

| What happened | What the next message costs |
|---|---|
| The peer's process restarted, or the path was cut for long | It waits one round trip. If a hello has just failed, it first waits up to 0.5 s for the next |
| The peer's machine lost power, and the link was idle | It is lost. The peer says that it does not know the session, and the link is up two round trips after it was sent |
| The peer is dead | Four hellos, and then at most two a second while messages keep coming |

A first message on a stream waits one more round trip, for TCP.

## Path MTU

[The old rule](path-mtu.md) checked a doubtful path with a dialogue of probes, and could move all traffic to TCP. The link's datagrams carry acknowledgements, so it can
tell a missing datagram from a late report, and needs no dialogue. When three large datagrams in a row go missing while later ones arrive, the limit falls to 1,232 or 548
bytes, and larger messages go by stream. Padding is sent every 10 s to see whether the path has mended. Both handshake packets are 548 bytes, so a path that carries less
has no link at all, and the log says so.

At first only a request's own repeats could go missing, and we guessed that this was soon enough. It was not. We repeated a request between two real transports as a
coordinator would, with no other traffic. A narrow way out took six tries, a narrow way back took seven, and with both narrow all eight tries of a write's 1.8 s failed.
Now a loss is followed at once by padding of the lost size, and the three cases take four, five and seven tries. The seventh is sent after 1.2 s. A link earns four such
paddings in 10 s, so that they add little to a path that is full.

We could have fixed every datagram at 1,232 bytes and had no rule. That costs a seventh more packets under load, and a path that narrowed later would again lose some
sizes for ever.

One thing got worse. Where a thin link was full of pings, the old rule took it for a narrow path and moved the pings to TCP, which hid the overload. The link does not, and
[a node behind such a link may never settle](../docs/known-issues.md#refusals-and-delays). The cure is to send fewer pings.

## Keys

`cartwheel init` makes an Ed25519 admission key, and puts its public half in the cluster file. A credential is that key's signature on a node's name, data center, public
key and time of issue. A node takes a peer's name from the handshake only if the credential covers it.

`cartwheel admit` makes the node's key pair as well as its credential, and writes both to one file. It would be safer for a private key never to leave its machine. But a
node must start on an empty disk with no operator at hand, and a key that lived only in the data directory would be lost with it.

A node with no credential starts, logs an error and is refused by its peers, as one with the wrong cluster file is.

## What it costs the main job

`bench/holiday` ran against the old build and the new one at the same time, on the same five cores, four times. Runs one after the other had differed by up to 20%,
which hid everything. These are operations for each server CPU-second, at rates far below saturation.

| | Before | After | After over before |
|---|---|---|---|
| 3 nodes, 24,000 a second | 17,310 (16,612-17,507) | 17,160 (16,454-17,475) | 0.992 (0.990-0.998) |
| 9 nodes, 15,000 a second | 7,344 (7,314-7,735) | 7,408 (7,320-7,743) | 1.004 (1.001-1.011) |
