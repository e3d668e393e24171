---
topic: Wrong answers
summary: "the deadline came from a read that lacked the add."
---

# `expires_in` missed its own add

*2027-01-09. Status: fixed.*

**Found by** independent testing by a model, of carts.

**How it showed.** With one link down, a mug was added through the west, and a pen with `expires_in` through the east. The answer had a deadline, reads showed none, and only the mug expired.

**Cause.** The deadline was built on a read made beside the add. A home that had missed the mug gave the pen a later birth, which that deadline was not for.

**Fix.** The deadline also names the saved add's dots and birth, at no further round.

**Test.** `a_deadline_from_a_read_beside_an_add_takes_that_add`, which makes the HTTP handler's three requests in the simulator.
