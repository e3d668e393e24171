---
topic: Hangs, crashes and refusals
---

# One cart that could not be read held up its shard of the feed

*2027-01-09. Status: fixed.*

Found by a model's [attack on the feed](../change-feed.md#the-attack). With two of a changed cart's owners away, every page got 503.

**Cause.** A page failed whole if one of its reads did.

**Fix.** The lists that name such a cart wait before it, and the others go on. Those have the waiting lists' other carts too, since every owner lists a change.
A page that could give nothing else still gets 503, and so does any on a node that is cut off from most members.

**Rejected.** Passing over the cart and listing it again: `caught_up` would be untrue, and one list alone would have the change.

**Cost.** Each page first waits for the reads that fail. The reader does not catch up until an owner is back, and may still get 410 if that takes longer than the feed is kept.

**Test.** `carts_that_cannot_be_read_hold_up_no_others`.
