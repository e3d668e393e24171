---
topic: Hangs, crashes and refusals
---

# Large writes hung when TCP failed and UDP worked

*2027-01-05. Status: fixed.*

## How it showed

Small messages go by UDP and keep a link up, so a firewall forgets its idle TCP connection, and the next write of 4 KB is late or refused. A node whose
peer port is open only for UDP says that it is ready, and holds large writes without end. So does one on a path that drops TCP's large packets and tells nobody.

## Cause

An idle connection carries nothing (`transport/src/stream.rs`). A peer that answers datagrams counts as reachable, whether or not a connection to it
can be made (`transport/src/peers/receive.rs`).

## Fix

Each end of a connection sends an empty record at the start, and after 20 s of quiet. So a firewall does not forget it, and each end knows whether it has ever worked.

If a link ends without its connection having worked, the next link to that peer sends every message by stream until one has. A peer without TCP so falls silent.
It counts as unreachable, as the runbook says, and writes go to other nodes or are refused.

On a path that drops large packets, a connection is made and small records pass, until a large one makes it time out. If datagrams were arriving meanwhile, the end that
timed out sends only packets of 500 bytes on its next links to that peer, for an hour. The protocols send the message again after the reset, and it arrives.

## Tests

- `a_large_message_gets_through_a_firewall_that_forgets_idle_connections`
- `a_peer_without_tcp_falls_silent_until_a_connection_can_be_made`
- `large_messages_cross_a_path_that_drops_large_tcp_packets`, in which the kernel drops them

The last replaces a story in the simulator, which has no transport. That held back every large message for good, and would have been content with a refusal.

## Cost

- On such a path the first large message in each direction waits 3 s, and again each hour.
- Small packets cost a system call for each 500 bytes. A connection that times out for another reason while UDP works, as when its reader is stalled, pays that for an hour too.
- A node without TCP used to serve small requests, between resets of its links. It now serves none that needs a peer.
- An idle connection carries 28 bytes each way every 20 s. With links to 600 peers, a node sends 30 to 60 such records a second.
- A cut that lasts over 20 s now ends idle links too, so they are made again after it.

## Attempts that failed

At first a link in doubt sent no datagram at all. Behind a proxy that accepts connections and leads nowhere, it then never learnt that the peer had given the link up.
It now sends an empty one with its messages.

## Independent attack

On six real nodes, we wrote 10 bytes and 4 KB through a node with a firewall and through another, for 50 s.

- With only its incoming connections blocked, or only its outgoing ones, every write was saved at once.
- With all TCP from it dropped, its own writes were refused, the first large ones after 11 s. The other node's were all saved.
- With TCP blocked between all nodes, every write was refused after the first 11 s, however small. That is the first cost above at its worst. All was well 3 s after the block was lifted.

## Independent attack

The test that replaced the story is stricter: the message must arrive, in both directions and at two sizes, where a refusal would have done. The story could not pass under any fix in the
transport. No test now takes a client's write through such a path: that rests on the protocols sending again after a reset. By reading, a stalled reader does bring on small packets, which costs only speed.
