---
topic: Wrong answers
---

# A short pause refused `CART.ADD … EX`, and go-redis then added twice

*2027-01-10. Status: fixed.*

**Found by** black-box testing by a model, of clients and connectors.

**How it showed.** After a pause of 0.4 s or more, 300 of 300 such adds on an open connection got `-TRYAGAIN`. go-redis resends a pipeline whose first reply is that, so its 300 `HINCRBY`s counted twice.

**Cause.** The node reads the cart for such a write, and asked there whether the client was certainly present. Nothing had waited for the client, so after a stall it never was. The reason was lost in `Refusal::Unwanted`, which reads as a half close.

**Fix.** [Doubt now only delays](../doubt-delays.md). The write comes back, waits for its client, and goes again. It is not doubted a second time for the same lines, nor at all if it only lengthens the cart's life. Only a close gives `TRYAGAIN`.

**Test.** `a_pause_refuses_no_write_with_a_lifetime_on_an_open_connection`

**Cost.** After a stall, a write that gives a first or a shorter deadline reads its cart twice. Each write with a lifetime is cloned once.
