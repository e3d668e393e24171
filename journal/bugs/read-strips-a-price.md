---
topic: Saved data is lost, or a node is stuck
summary: "tidying made dead the units that its reprieve waited for."
---

# A read of a long cart deleted a line's price

*2027-01-10. Status: fixed.*

**How it showed.** Black-box testing of the data path removed a line with an old context, set its quantity and those of 40 others, and let the cart rest. The next read deleted the line's details, in 10 carts of 10.

**Cause.** A reader makes long superseded dots dead, to keep contexts short. Spared details end once the units that they name are dead, and a `set` had only superseded those.

**Fix.** `Row::long_superseded` leaves out the dots that spared or waiting details name. The rest of the row is still tidied, so a hot cart's context does not grow for one spared price.

**Tests.** `spared_details_outlast_the_tidying_of_a_long_cart`.
