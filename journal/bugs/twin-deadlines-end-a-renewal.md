---
topic: Wrong answers
summary: "a cart that was renewed in time was lost, after one keyed write went through both sides of a split."
---

# Ending one attempt's deadline ended the other's renewal

*2027-01-10. Status: fixed. No release had it.*

**How it showed.** Independent testing by a model, with seed 4405 of the search of features. In a split a cart lapsed on one side, and was renewed in time on the other. One keyed add with `expires_in` then went through both. The side where the cart had lapsed gave a new deadline, or removed the line. After the heal every older line was gone: in 7 of 56 combinations, against none in 0.3.0.

**Cause.** Since [`expires_in` became one write](../expires-in-as-one-write.md), the two attempts' deadlines were aliases, which end together. But they were not alike. One had replaced its side's renewals, and so was the only record that the cart had lived through the first deadline. The write that ended the other knew nothing of that.

**Fix.** Only the attempts' lines are aliases. Their deadlines are concurrent, like any two. None of the 56 now loses a line, and in 96 more the deadline that is left takes no later line.

**Cost.** A *shorter* deadline that has seen only one attempt no longer ends the other, so the longer counts, as in 0.3.0. One story and one unit test had asked for the shorter. The story now asks for the latest of the three, and the unit test is gone with the rule that joined twin deadlines.

| Option, on paper | Why not |
|---|---|
| Aliases only if both deadlines began at the same time | Aliases are made from receipts, when either deadline's value may be gone |
| A mark in the receipt of an attempt that found its cart lapsed | An attempt that saw no deadline at all does the same harm, beside a third side's |
| An ended twin still bridges the gap | A dot that has ended keeps no value |

**Test.** `a_write_that_ends_one_attempts_deadline_leaves_the_renewal_that_the_other_made`.
