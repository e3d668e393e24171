---
topic: Hangs, crashes and refusals
---

# A transaction on two keys could not show a large cart

*2027-01-10. Status: fixed.*

**Found by** black-box testing by a model, of clients and connectors.

**How it showed.** `HGETALL`, `DEL` and `INCR` in one transaction got `-EXECABORT` for a cart of 12,000 lines.

**Cause.** Each key had 256 KiB for its replies, which no page said.

**Fix.** If a rehearsal finds that too little, the transaction lets go of everything, reserves more and begins again, up to 64 MiB in all, as one on a single key does.

**Test.** `a_transaction_on_two_keys_shows_a_large_cart`

**Cost.** Such a transaction reads its keys twice, or seldom more often.
