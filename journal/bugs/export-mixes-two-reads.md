---
topic: Wrong answers
summary: "it laid one read over another."
---

# An export held carts that had never existed

*2027-01-09. Status: fixed.*

**Found by** independent testing by a model, of the operator's tools.

**How it showed.** A cart of five mugs and a pen got "two mugs, no pen" in one transaction during an export. The file had two mugs and the pen, for 226 of 1,112 edits.

**Cause.** The fix for values that are renamed onto a key laid the second pass over the first, line by line. [That option had been rejected](export-omits-carts.md#lines-that-move) for this very reason, and its unit test demanded the mixture.

**Fix.** A pass takes one of its two reads, whole.

**Cost.** A line that leaves a cart beside another edit is found only by the third pass.

**Test.** `what_was_renamed_onto_a_key_is_taken_and_what_has_left_it_stays`, which now expects the second read.
