---
topic: Wrong answers
summary: "they waited only while her units were live."
---

# A `set` brought out the details of a guest who had lost

*2027-01-10. Status: fixed.*

**How it showed.** Black-box testing of checkouts merged with `max`, and then set the quantity with no details. The line had the guest's, and was sold with them, in 10 carts of 10.

**Cause.** The guest's details wait for the shopper's units, and a `set` supersedes those.

**Fix.** They also wait while those units are superseded in a line that is still there. We first had contexts list waiting details under their item, so that a `set` would end them. That passed in one row, and failed on real nodes: a store takes a dot that is superseded in another field for one that was issued twice, and keeps both.

**Tests.** `a_set_brings_out_no_details_of_a_guest_who_lost`.
