---
topic: The network
summary: "large writes wait for room in each stream, where they used to be resent until they were refused."
---

# A send window for large writes

*2027-01-04. Status: current.*

**Decision.** A delta that is too large for a datagram waits in the coordinator until its peer's stream has room for it,
counted in bytes. It is sent again only when a probe that followed it down the same stream proves that it was lost.
Large pages of a read are likewise sent only once.

## The problem

We sent 200 puts of 1 MiB over links of 100 Mbit/s, with no fault, and 150 were refused. The node admitted all 200,
because it counted requests and not bytes. Each was late, because it was queued behind the others, and so each was sent
again into a stream that still held the first copy. The transport's queue overflowed and dropped messages, and the
copies that did arrive came too late to count.

## Options

| Option | Verdict |
|---|---|
| Count bytes when admitting requests | That is one queue for all peers, so a slow owner would hold up large writes to healthy ones. It frees no memory, since the bytes have already been read from the client. And it does not say when to resend. |
| Have the transport report what it dropped | It cannot know what a broken connection had delivered, and the simulator would be testing a copy of that logic. |
| Ask the peer about each write | "I don't have it" may mean "not yet", unless the question travels behind the delta. In that case one question serves for all the writes. |
| **A window for each peer and size class, and a probe down the same stream** | Chosen, and the only one built. |

Deltas come in three size classes.

| Size | How it travels | Deadline |
|---|---|---|
| Up to 1,200 bytes | As a datagram, which is simply resent when late | Two seconds |
| Up to 64 KiB | On a stream, with a window of 2 MiB | Two seconds |
| Larger | On a second stream, with a window of 8 MiB. It may fill at most three quarters of the replica's write buffer | None, as long as its queue is moving |

Room in a window is freed when the delta is on the replica's *disk*, so the window holds writers back for a slow disk as
well as a slow link.

A waiting delta shares its bytes with the client's request, which the API has already charged to its memory budget, and
it is cancelled when the write ends. So deltas never fill the transport's queue. Replies and background work still can.
The transport counts what it drops, and [the same kind of probe](markers.md) discovers the loss.

## Results

These runs used real processes, with each link between data centers limited by `tc`. A small add was sent every 50 ms
during each run, and none was refused.

| | Saved or read | Bytes between nodes | Bytes needed |
|---|--:|--:|--:|
| 200 puts of 1 MiB at 100 Mbit/s, before | 50 | | 400 MiB |
| With windows | 200 | 664 MiB | 400 MiB |
| With the coordinator's own copy also held back | 200 | 432 MiB | 400 MiB |
| 150 strict reads of 1 MiB, on nine nodes | 150 | 330 MiB | up to 300 MiB |

In the simulator, three owners used to send one page 294 times over a stream of 50 KB/s. They now send it three times.

## Wrong guesses

- **That not resending would be enough.** The coordinator is an owner too, and its own disk had all 200 values at once.
  Repair saw that the peers lacked them, and fetched them over the same link. So the coordinator now stores its own copy
  only when another copy is on its way. (Between those two rows of the table, repair also stopped resending its own late
  requests, so not all of the gain is from this.) Repair can still duplicate data that is in flight, especially when the
  local owner is another node than the coordinator.
- **That a large write could use the ordinary deadlines, with extra time for its size.** A burst of large writes was
  then answered `degraded` with no fault anywhere.
- **That a probe's reply needs to wait for only one fsync.** A delta with an idempotency key needs two, so on a slow
  disk the probe's reply overtook the delta's.
