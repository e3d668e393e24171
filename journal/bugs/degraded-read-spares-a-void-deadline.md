---
topic: Wrong answers
summary: "old drops could not be told from new."
---

# A checkout in a split undid a renewal

*2027-01-09. Status: fixed.*

Found by reading [the rules of signs](../flags-and-drops.md#wrong-guesses).

**How it showed.** A deadline's read was degraded, and most owners saved it. Beyond another split the cart was renewed and cleared. A line that only the first deadline saw still expired with it.

**Cause.** Such a deadline could not tell the old drops that its read had missed from later ones. So even when void, it took the lines that it saw.

**Fix.** The replicas that save it know the old drops. If any is unlisted, the write's second round saves an *addendum* that lists them. Any other drop makes the deadline void, and the exception is gone.
Deleting the exception alone would have let every old drop void it.

**Cost.** One more round and one more record for such a deadline. The next renewal needs a read, and the record leaves a dead run.

**Test.** `a_clear_does_not_undo_a_renewal_that_missed_a_deadline_from_a_degraded_read`, which was an expected failure.

## A renewal with no read named no line

A shaken deadline holds while a line from before it is left. One from the last 20 ms did not count, since only its stamp could show that. A home's renewal now names those lines.
Test: `a_renewal_with_no_read_holds_while_a_line_from_just_before_it_is_left`.

A cart still loses its deadline if a degraded removal takes the last such line. That removal could name the lines that it leaves, as heirs. On paper this loses an add:
another side may have removed the same line earlier, and the two flags are one. So the line is kept.
