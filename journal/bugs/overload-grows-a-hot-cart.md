---
topic: Bounds
---

# Overload grew a hot cart for good

*2027-01-05. Status: fixed, unless the overload lasts until nodes give up on each other. [That case](metadata-grows.md) is open.*

## How it showed

Overload took a hot cart's context from 763 to 27,694 bytes for good, and to 219 KB at 600 nodes. Every read of the cart carries its row, so that made the overload worse.

## Cause

Several rules took a peer that is *down* for one that has gone. A busy peer is down after 40 ms.

- A write went to the first fallback as soon as the owners were late, and on past every fallback that was down. Each issuer adds an actor.
- An issuer went from witness to witness, and replaced chains whose witnesses were down. Each chain adds an actor.
- A coordinator whose witness was late left its dots unused. Those cannot be given back, since a lost past may have used them, so each is a gap.
- A coordinator learnt that a key was hot only from an answer that came in time, and an overloaded issuer grants too little to call it so.

## Fix

A hot key passes a node only if that is *out of reach*, which takes 900 ms of silence beyond two of its round trips, and only for one that has answered promptly meanwhile. Under overload none has, so the write waits until the node is given up on.
That one rule holds for owners, fallbacks and the coordinator's witness. An issuer keeps to the chain on which it has issued a hot key's dots until another witness is proven better, and does not replace it for being down.
While its owners are silent, a write pings the fallbacks and its witness, so that in a cut all the silences run together.

A late answer also tells that a key is hot, and the key stays hot while its writes are late. The rules for using and giving back dots have not changed.

Owners can also answer everything else and give no dots, as when their witnesses are behind a link that is full. Seed 3000000000080 had writes of over 2 s for that reason. So at 1.2 s a write asks the first fallback
too, if that is prompt. `a_write_to_a_hot_cart_is_saved_within_two_seconds_if_only_its_dots_or_its_steps_are_lost` shows it.

## Tests

`overload_does_not_grow_a_hot_cart` failed before. Its row now ends with 466 bytes and 6 actors. `writes_to_a_hot_cart_are_saved_within_two_seconds_whoever_falls_silent` guards the cost.
In the `hot-cart` storm of 120 nodes the row had 8,187 bytes and 41 actors after 12 s. It now stays under 4 KiB, though that storm still fails its other limits.
At 600 nodes its reads swamped the links for so long that nodes were given up on, and the row still reached 6,381 bytes and 19 actors. Since [they ask fewer holders](collapse-at-300-nodes.md) it ends with 1,975 bytes and 11.

30 real nodes on four busy cores took two overloads, with 2,000 requests a second to the hot cart. In three runs its context went from 800 bytes to between 3,157 and 4,534 at rest, with 4 or 5 actors.
Those clusters stayed saturated until the load stopped, and dots that have been given back are closed only by later writes. With 6,000 requests a second, the cluster never recovered, and the context passed 13 KB.

## Cost

When all of a hot cart's owners are cut off, its writes take about a second until their coordinator has found that out. So do the writes that are waiting for a witness when it dies.
While all its owners limp, a hot cart's writes wait for them. A request for dots has one more byte, and the answer names the key if it is hot.

An overload that keeps a node from answering anything for five seconds still looks like a cut. It brings in the next fallback, or costs a gap for each write that waited for that witness.

## Attempts that failed

At first a write left its dots unused once its witness was out of reach and another chain was prompt. But a witness that is asked nothing looks prompt, and 296 grants were lost in the test. The other witness must now have just answered.

## Independent attack

A small island [waited 4.8 s for an issuer or a witness](hot-write-waits-for-its-first-fallbacks.md). That is mended.
