---
topic: Saved data is lost, or a node is stuck
summary: "every writer of a position wrote one field."
---

# Two lists that were saved at once over HTTP hid each other's elements

*2027-01-10. Status: fixed. Found by black-box testing of the clients.*

**How it showed.** Two devices each sent `clear` and `set_element`, with one context. The lists mug, pen, hat and tea, jam read as tea, jam, hat, in 10 of 10 keys. No read showed the mug or the pen, and the next pop or clear destroyed them.

**Cause.** A numbered position was the same field for every writer, so that importing a list twice gives one list. A list shows only a field's latest value.

**Fix.** The position's tag is a hash of the element. Equal elements at one position are still one, and different ones both show.
`RENAME` hashes the whole list instead, which keeps each list in one piece. That does not work here, since an import sends a long list in several requests.

**Cost.** The two lists are interleaved. A `set_element` with no `clear`, which the manual never offered, now adds an element where it used to replace one.

**Test.** `two_lists_that_are_written_whole_hide_nothing_of_each_other`.
