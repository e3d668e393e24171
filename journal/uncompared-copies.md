---
topic: Carts and causality
summary: "a degraded read leaves out a copy that may hide a retry, and its context has the receipts of removed writes."
---

# A degraded read leaves out the copies that it cannot compare

*2027-01-08. Status: current.*

**Decision.** Each copy counts a retry once, and a merge of two does so only if [their receipts](receipts.md) have been compared. So a degraded read merges, nearest first, only the copies for which it knows that.
And its context has the latest receipts that some owner may lack, even those of removed writes.

## The problem

A read that could not compare was degraded, and then merged everything anyway. The recorder saw that once, on a quiet cart, across a heal of 0.2 s. `a_degraded_read_between_two_cuts_counts_a_retry_once` gives the same answer without the rule:
a reader that is no owner gets no receipts with its answers, and the second cut begins before it can fetch them. A hot cart gave it with no second cut, once each side lacked over 8,192.

Seed 4500000000165 was another fault. An attempt was removed on the small side of a cut. A later context from there took the dead dot to the large side, where the retry was, but not its receipt.
So a read there covered the removal's token, and showed the retry. A context had only the receipts of live writes, and only if fewer than two disks showed them. Two disks guard against a loss, and not against a cut.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Copies that cannot be compared | Leave out the farther. The answer is one that the read could have got a moment earlier, and says `degraded` | Hide only the dots of the uncompared receipts: without their values nobody knows which those are, and a guess shows half of a request. Refuse the read, which gives up more than it must |
| The read before an `HSET` or `DEL` | It takes such a copy as it takes an old disk's: to be replaced, and not shown | Leaving it out, after which a `DEL` would miss saved writes in its reach |
| A removal that crosses a cut | The receipts go in degraded contexts, live ones first | Receipts' dots in tokens. That mends only reads with a token, and degrades them for good once a receipt's only disk is lost |

## What it costs

A degraded read can lack a write that a node in reach has. For a hot cart after a long split, that lasts until a pull has ended, and an add that must read its line answers nil meanwhile.
A degraded read of a cart with receipts, through a node that is no owner, takes one more local round trip. Its context has up to sixteen receipts of about 25 bytes. Older ones do not cross the cut.

## Wrong guesses

That the token was at fault in the seed. The read did have all of the removal's dots.

That degraded reads were enough. The seed's context came from a read under a lease, a second into the cut. So any read keeps the receipts of removed writes, and one that has heard only its own data center counts its disks as one while an owner is late.
