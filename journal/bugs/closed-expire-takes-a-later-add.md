---
topic: Wrong answers
summary: "the node looks for the close again as the write's dots come."
---

# A closed client's `EXPIRE` can take a later add

*2027-01-09. Status: fixed.*

**Found by** independent testing by a model, in the last check of the promises.

**How it showed.** A client sent `HINCRBY` and `EXPIRE` in a transaction, and closed while that was under way. 20 ms later the shopper sent `DEL` and added ten mugs through the same node. The transaction landed after both, and its deadline took the mugs.
That was so in 15 carts of 200, with one node in each data center and links of 60 ms. With two nodes in each, or if the client awaited its answer, it was so in none of 100. 0.2.0 lost 6 of 100.

**Cause.** The node looked for a close once, before it asked for dots. The offer waits for a witness, which with one node in each data center is a round trip away, or two behind another step.
The `DEL` read nothing meanwhile, so it took no turn. The transaction then began a cart with a deadline, and the add joined that. A transaction that had read first had the same gap.

**Fix.** A write that gives a deadline asks again whether its client is there as its offer comes. If not, it goes on as a delta that only ends the offered dots, and the door treats its commands as those of any closed connection.
So does an HTTP write with `expires_in` and no idempotency key. One with a key is left alone: its client is to send it again, and the dots may be an earlier attempt's.

Carts that lost their mugs, of 96 each, on three real nodes with round trips of 60 ms. The close came 2 to 110 ms after the transaction, eight carts at a time. Each build ran once.

| Transaction | Cart | 0.3.0 | Now |
|---|---|--:|--:|
| `HINCRBY`, `EXPIRE` | New | 77 | 0 |
| | With a line | 17 | 0 |
| `HSET`, `EXPIRE` | New | 36 | 0 |
| | With a line | 0 | 0 |

**Options.**

- *Leave the dots unused.* Each closed client would leave a gap in its row for good, and an overload closes many.
- *Save the adds and void the deadline.* That splits a transaction.
- *Have reads and edits wait for a key's open offers,* so that the transaction comes first. That slows every `DEL`, and misses a write that is still at its entry.

**What is left.** A delta that has been sent to its home cannot be called back, like a command on its way to Redis. That is one hop within a data center.

Dots are otherwise ended only once their write is saved under others, since a machine that is put back to a memory snapshot may have saved it under these. Here its snapshot would have to hold the offer unread,
and the second run would have to see a close before it read that. A client that was answered in the first run acknowledges bytes that the second never sent, so the kernel should discard its close. That is only reasoned.

**Wrong guesses.** That it needed an `EXPIRE` which made no read, and a close within 8 to 16 ms.

**Cost.** One more `poll` of the socket for each write with a deadline.

**Tests.** `a_deadline_is_not_given_once_its_client_has_closed_while_it_waits_for_dots`, and `a_write_whose_client_goes_before_its_dots_come_gives_no_deadline_and_leaves_no_gap`, which has a planted bug.
