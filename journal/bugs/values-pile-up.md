---
topic: Bounds
summary: "their number has a bound of its own."
---

# Values that replaced nothing grew a row without bound

*2027-01-05. Status: fixed.*

## How it showed

With no fault, a client set 1,000 lines again and again with one old context. Each write's values were kept beside the others. If they
were quantities or empty, no write was ever refused.

## Cause

An empty value adds nothing to a cart's size, though it takes room in the row. A write that only changes quantities is accepted by a full cart.

## Fix

A cart's *surplus values* are those beyond the first in each line. It may have one for each 24 bytes of
[the ceiling](writes-pass-the-limit.md), which is 174,762 at the default limit. At that number an issuer doubts every write, and the coordinator's
read refuses one that would add to them. Nothing is trimmed. Adds, removals, deadlines and sets with a fresh context are accepted as before.

## Tests

`values_that_replace_nothing_do_not_pile_up_without_end`, in `testing/sim/tests/traps/full_carts.rs`, with a planted bug. It failed before the fix.

## Cost

In such a cart, a change of quantity whose context is old is refused, and every write that needs dots costs a read. No format or message has changed.

## Independent attack

Deadlines are exempt from the bound, and in the simulator each one that is set with an old context adds about 40 bytes. But no client can do that: over HTTP and Redis alike, a deadline has
the context of a read that the node has just made. Those do not pile up, in a cart that is live, emptied, expired or never written. `deadlines_do_not_pile_up_in_a_cart_that_is_live_or_has_expired` guards that.
