---
topic: Wrong answers
summary: "it expected the end of a dot that had ended."
---

# The decoder took a row that no merge makes

*2027-01-09. Status: fixed. Found by the property test `only_the_one_form_of_a_burial_decodes`.*

**How it showed.** A row with one byte changed decoded, and its merge with itself had other bytes. Replicas compare bytes, so a row must have one form.

**Cause.** A row [expects a dot to end](edit-shows-before-its-cause.md#saying-so) only while that dot is live or unseen. The decoder refuses burials of seen dots, and had been made to pass over every expectation, even of a dot that had ended.

**Fix.** It refuses those too (`Row::expects_ended_dots`), in outlines as well. No release has stored an expectation.

**Cost.** One more pass over the runs of a row that has an expectation.

**Tests.** The one above, and `a_row_that_expects_the_end_of_a_dead_dot_does_not_decode`.
