# A line can outlive its cart's deadline

*2027-01-05. Status: open.*

## How it showed

- A pen is added, with no read, on the small side of a cut and before the deadline. After the heal the rest of the cart has expired, and the pen stays with no deadline.
- A client reads a cart, and another adds a pen. The cart expires, and a read shows it empty. Before it is destroyed, the first client clears it with its old context. The pen is back.
  This came with [hiding](bug-renewals-were-lost.md). The bug that hiding cured lost data, so it stays.

## Cause

Neither write makes a read, so neither has the time of two clocks. The add cannot be told from one that was made after the deadline, and the clear cannot be told from one that dropped the deadline in time.
In doubt, the data stays.

## Tests

`an_add_that_only_one_owner_has_in_time_expires_with_its_cart` and `a_clear_with_a_context_from_before_the_deadline_brings_no_line_back`, which are expected to fail.

## What is left to try

A degraded add could be followed by a dated sighting, from the clocks of the nodes that confirmed it. A removal whose context has a deadline could read first, as Redis's do.
