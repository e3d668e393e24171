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

## Independent attack

Two more cases came with [sightings](bug-deadline-of-another-write.md). Each has a test in `expiry/tests.rs` that is expected to fail.

- `SET … KEEPTTL` through one data center, and the key's first `EXPIRE` through another at the same time, left 20 of 20 keys with no deadline. The write is that of a plain `SET`.
  A rule that the only string inherits the deadline of a value that it superseded failed: a plain `SET` supersedes too, and its value expired. The write needs a sighting that holds only for deadlines which saw the old string.
- Earlier versions wrote no sighting with a removal. So a deadline of theirs stops counting if all the lines that it saw were removed. Counting it for any line would pass it to the next cart of one that is emptied.

The history checker's `may_be_undone` does not ask whether a write was made in time, so the random search cannot see the clear with an old context. It should be tightened when that is fixed.
