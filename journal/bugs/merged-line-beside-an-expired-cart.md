---
topic: Wrong answers
summary: "an earlier cart's lines passed for that deadline's."
---

# A merged line expired with a deadline that no read showed

*2027-01-09. Status: fixed.*

**Found by** independent testing by a model, of carts.

**How it showed.** A cart had expired, and was not yet destroyed. It got a deadline while it was empty, and a merge then brought a hat. The second read after that deadline lacked the hat.

**Cause.** A lapse names all that is hidden, so the idle deadline seemed to have had lines, which any line of unknown birth then joins. And the tickets of an expired lowering counted as shown, so the deadline was not blank.

**Fix.** A reader leaves out of a lapse what earlier spells took, which also mends stored rows. Hidden tickets no longer count as shown. It costs nothing that a client sees.

**Test.** `a_merged_line_outlives_a_deadline_that_was_given_while_the_cart_had_only_expired_lines`.
