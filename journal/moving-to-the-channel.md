---
topic: The network
summary: "messages move as they are replaced, and what the layers above can rely on."
---

# Messages move to the channel as they are replaced

*2027-01-08. Status: current.*

**Decision.** [The channel](channel.md) does not go beneath today's reads and writes. Each mechanism moves when it is rewritten, and its resend
loop is deleted with it. The retry budget and the failure detector go with the last. Witnesses' steps and the news of a start have moved.

## The problem

The plan was to put the channel beneath all of today's messages first, and delete the resend loops and the budget at once.

## Options

**Everything at once.** We sent every request and response of the coordinator through the channel, and left the rest as it was. Of 789 stories, 81 failed, with every resend loop still in place.
The coordinator's resends are more than resends. They are the failure detector's evidence, they carry the stamps by which acknowledgements count together,
and they make up for requests that a replica drops when it has no room to park them. Each would need a successor, in code that writes at the home and holders then delete.

**One mechanism at a time**, beginning with those that stay. Steps are on the path of nearly every write, so every story, every random seed and every
real-process test now runs the channel.

| | Before | After |
|---|--:|--:|
| Kinds of message for steps and starts | 6 | 1, which all later items share |
| Their resend loops | 2 | 0 |
| Failures in 3,000 random seeds | 0 | 0 |
| Seeds on which a hot cart's write on a small island takes over 2 s | 10 of 16 | 1 of 13 |

The last row is a bug that the move showed. A witness had to prove itself by a ping, which the budget could withhold for seconds. It is now sent a step.

It showed another in seed 4000000000291, where a write to a hot key took 2.06 s. Its issuer was behind a full link, which dropped the request or the reply for 1.5 s. Turning to the first
prompt fallback of three made that 2.4 s, and grew an overloaded cart to 17 actors. The request now goes by stream once, as a delta already does. On the seed's
old course, with the fix at that one node, the write took 1.5 s, and one at another node, which lacked the fix, took 2.03.

And a third. An overloaded hot cart gained its actors in the 200 ms after the overload *ended*, when whichever node recovered first was taken as proof against the usual issuer or witness. A write
that is already late now waits 600 ms more for those. Seeds on which the cart passed nine actors fell from 6 of 16 to 1.

And a fourth, in seed 4500000000081. Marks too large for a datagram were resent by stream five times a second, which kept a link of 28 KB/s too full for their replies, for ever. After fifty
tries they now wait 5 s, and the same course settles by 82 s. These last three are patches to loops that the channel is to replace, and go with them.

The witness's register of chains is gone, with its exhaustive model. `crates/channel/src/model.rs` explores the same histories on the real frames, and demands more: all
that is ever acted on lies in one history. But it has one session only. A witness's restart and a change of chain are now covered by random tests and a story with a planted bug, which is weaker.

## Cost

None that shows, and no gain yet. `207d5b7c` and a build with the channel and this release's other fixes ran alternately on 32 idle EPYC cores, three times each. That build lacked the review's five fixes.

| Nine one-core nodes | `207d5b7c` | With the channel |
|---|---|---|
| Operations per CPU-second, from `bench/holiday --in-flight 8192 --warm-up 5 --seconds 15` | 22,327, 24,677 and 20,766 | 25,298, 21,196 and 21,977 |
| Worst read p99 through a cut of 60 s, at 11,667 operations a second a core | 42, 72 and 39 s | 36, 56 and 44 s |
| Requests that the cut left unanswered | 135,415, 877,601 and 149,803 | 0, 409,046 and 218,241 |

## The interfaces that the other layers build on

`wire` has the time and `Item`. `channel` knows only bytes, `NodeId` and time. `node/channel.rs` decodes items and routes them, and is the only place that polls events.
New code takes `&mut Channel`, and never `Local`.

| A layer needs | It uses |
|---|---|
| To send work | `credit`, then `request`, in batches of up to `SMALL_ITEM_BYTES`. With no credit the work stays with its owner until `Event::Acknowledged` |
| To reply | `send`. Check `credit` before building a large reply |
| To wait for a reply | `watch` while the peer owes any, and act on `Event::Judged` and `Event::Ended`. No timer |
| To choose a home or a voter | `verdict` and `round_trip` |
| To have its ring, votes, holdings and promises known | `set_state`. The state precedes each peer's next item, and costs an idle peer nothing |
| To announce a holding | `step` to every member. It is announced when each `fate` is acknowledged or the member is silent. On `Ended`, step again |
| To witness dots | `session`, and a `step` in it |
| To look for any prompt member | `call` |

These are not in the channel, and are left to the layers that know of them:

- **Stuck.** The channel sees frames taken, not writes synced. Whoever sends `Store`s keeps the oldest that is unconfirmed for each peer, and a bound on those. Credit bounds only the queue for the processor.
- **A frame's number and tag**, for counted `Store`s, and **clocks in acknowledgements**, for expiry. A tag is drawn at the flush, so a `Store` cannot name its tag in another
  session as it is written. A random number of the batch's own, sent to all its receivers, does the same.
- **Acknowledging first.** The node takes each frame as it comes, so its queue is the socket's, and credit does not yet see overload. Once requests are on the channel, the driver must give
  the channel all waiting packets, and the node take frames for a bounded time in each turn.
- **Stories.** A held item holds its packet, and so all that follows it on that track. A story that holds one kind of message and expects later ones to pass must hang a disk or cut a link instead.

## Wrong guesses

That the stories would show a regression plainly. The first run failed five of 772, and all five also failed without the channel under other seeds, on 3 to 40% of them. Only the odds over many seeds showed
which were real: three, each a fault in the channel or its use. Judge a change of timing with `scripts/luck`, before and after.
