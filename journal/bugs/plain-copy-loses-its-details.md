---
topic: Saved data is lost, or a node is stuck
summary: "the copy had a dot of its own, and its details did not."
---

# A line that only one side merged as `plain` lost its details

*2027-01-10. Status: fixed.*

**How it showed.** It was a known issue. Both sides of a split merged one guest, and only one named a line as `plain`. The other then cleared the cart. The plain copy stayed, without its price.

**Cause.** A plain number is sent under a dot of its own, which the clear had not seen. Its details had the same dot in both merges.

**Fix.** The copy brings its details a second time, as a [standby](../sending-every-line.md) under a dot that follows from the copy's. That shows only once the first has gone, and whoever has seen the copy has seen it too.
A retry that finds the copy sends none, so it cannot put details behind a line that has been removed.

**Cost.** A plain number's details are stored twice, until they are set or the line goes.

**Tests.** `a_line_that_only_one_side_copied_as_plain_keeps_its_details`, which was expected to fail, and `the_details_of_a_plain_copy_show_once_and_end_with_it`.
The first had a bare number as its details, which a merge turns into units and no client can store. It now has a JSON object, and fails with that too without the fix.
