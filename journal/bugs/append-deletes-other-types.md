---
topic: Saved data is lost, or a node is stuck
---

# `APPEND` deleted a key's other types

*2027-01-10. Status: fixed.*

**Found by** black-box testing by a model, of the front doors.

**How it showed.** Two data centers began one key as a string and as a hash. The next `APPEND` or `SETRANGE` deleted the hash, in 28 of 28 keys.

**Cause.** They wrote their result as `SET` with `KEEPTTL` does, which replaces every type.

**Fix.** In such a key they replace only the string and its increments. So does an `INCRBYFLOAT` that has too many places to be added.

**Test.** `an_edit_of_a_string_leaves_the_hash_that_its_key_has_too`

**Cost.** None.
