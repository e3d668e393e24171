---
topic: Saved data is lost, or a node is stuck
---

# `RENAME` splits an add from its `expires_in`

*2027-01-09. Status: fixed since, by [saving both as one write](../expires-in-as-one-write.md).*

**Found by** independent testing by a model, of clients.

**How it showed.** An add with a lifetime of a day raced with the rename of its cart, which had 3 s left. The add was told a day, moved to the new key, and expired after 3 s, in 15 of 60 carts. There was no fault. The same script lost none of 60 on 0.2.0, and why is not known.

**Cause.** Over HTTP the deadline is a second write, a round trip after the add. A rename that takes its hold between them copies the add with the old deadline. The new one then goes to the old key.

**Fix.** None was built. These were weighed:

| Cure | Against it |
|---|---|
| Lengthen the deadline before the add | A refused write would renew its cart, and a retry would undo a later deadline before it is known for one |
| Hold the key across both writes | Adds to a hot cart would wait in line, and it does nothing if the attempt stops halfway |
| Have the deadline take its turn | The answer would lack `expires_at`, but the line would still expire |
| Make both one write, as for Redis's `HINCRBY` and `EXPIRE` | This is the one to try. Such a write can have no context or idempotency key yet, and its home must not renew for a retry |

**Cost.** None.

**Test.** `a_rename_takes_an_add_with_its_expires_in_or_not_at_all`, which is expected to fail.
