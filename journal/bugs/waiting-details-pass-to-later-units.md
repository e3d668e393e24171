---
topic: Wrong answers
summary: "they were spared like details that show."
---

# Details that `plain` had left out showed on the shopper's later units

*2027-01-10. Status: fixed.*

**How it showed.** Black-box testing of the core merged with `plain`, added five, and then bought or removed what the earlier page had shown. The five that stayed had the guest's details.

**Cause.** A removal and a checkout left all of a line's details with the units that stayed. Those that waited for the removed units then showed.

**Fix.** Only details that show are spared. A checkout takes those that wait together with the units that they wait for.

**Tests.** `details_that_wait_do_not_pass_to_later_units`.
