---
topic: Hangs, crashes and refusals
---

# An expired cart could not be read while its writes were degraded

*2027-01-09. Status: fixed.*

**Found by** independent testing by a model, of storage and of the operator's tools.

**How it showed.** Two owners of a cart were full, away or moving in, and its deadline passed. Strict and Redis reads of it failed, and with them scans and the feed.

**Cause.** A read saves an expiry before it shows it, and was degraded if that write was.

**Fix.** A saved expiry counts, degraded or not, as any write does. **The cost:** a later read may reach none of its holders. It then goes by two clocks, as the first did, and seeks a third if they disagree. So it shows the cart again only if a clock is also slow, and no third machine answers within a second.
Letting a full node store expiries would have cured only one of the three cases.

**Test.** `a_cart_expires_although_its_owners_are_full`, `a_cart_expires_while_two_of_its_owners_move_in`
