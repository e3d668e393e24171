---
topic: Tests and examples
summary: "`caught_up` speaks only of the nodes in reach."
---

# The example mailer reminded shoppers who had bought

*2027-01-10. Status: fixed. Found by a trial of the manual as a shop would use it.*

**How it showed.** The mailer followed a node whose data center was cut off. It reminded 10 of 10 shoppers who had checked out in another.

**Cause.** The feed says `caught_up` once a reader has all that the nodes in reach have saved. The example took that to mean that nothing had happened to a cart.

**Fix.** It makes a strict read of a cart before it reminds anyone. That fails on the small side of a cut, so the reminder waits for the heal.
We did not add `unheard` to the feed's pages. With 600 nodes some are always away, so a mailer that waited for none to be would never send. The read answers for the one cart.

**Cost.** One read for each reminder, and one every half second for each that is waiting.

**Test.** `the_storefronts_job_reminds_nobody_who_has_bought_beyond_a_cut`.
