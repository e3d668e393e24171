# An add can expire with a deadline that a checkout beyond a cut should have dropped

*2027-01-09. Status: open.*

**Found by** a longer run of the model of expiry, in 29 histories of 200,000. It was not shown on real nodes.

**How it showed.** Only the first was read, seed 3446. In a cut, one side gave a cart its first deadline. The other cleared the cart. The first then added a line, which expired with the deadline that its side showed. One Redis would have dropped that deadline at the clear.

**Cause.** Not traced. The clear never saw the deadline, so only its flag could have spared the line.

**Fix.** None was tried.

**Cost.** None.

**Test.** `no_history_of_one_cut_loses_an_add_to_a_dropped_deadline` is expected to fail.
